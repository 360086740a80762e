/**
 * A black-box check of the service's promises. It uses only the public clients and the command
 * line, and shares no logic with the service or with the benchmark's checker.
 */
package org.bilbrook.tools.acceptance;
