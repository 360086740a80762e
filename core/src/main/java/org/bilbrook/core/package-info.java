/** Clock estimation and ordering, without I/O. */
package org.bilbrook.core;
