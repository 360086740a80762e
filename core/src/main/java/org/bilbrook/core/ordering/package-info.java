/**
 * Turns pair probabilities into a total order. {@link org.bilbrook.core.ordering.ModelBuilder}
 * resolves precedence cycles once per model, among gateways, so that {@link
 * org.bilbrook.core.ordering.BatchOrderer} only has to sort. docs/concepts/fairness.md has the
 * proofs.
 */
package org.bilbrook.core.ordering;
