/** The client library for gateways, publishers and participants. */
package org.bilbrook.client;
