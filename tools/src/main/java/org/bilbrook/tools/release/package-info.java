/** Benchmarks of the release path alone, and of the designs that it was compared with. */
@NullMarked
package org.bilbrook.tools.release;

import org.jspecify.annotations.NullMarked;
