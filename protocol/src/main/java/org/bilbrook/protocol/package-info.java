/** Wire and log formats. */
package org.bilbrook.protocol;
