/** An example matching engine, written against the public client library alone. */
@NullMarked
package org.bilbrook.cli.engine;

import org.jspecify.annotations.NullMarked;
