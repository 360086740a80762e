/** The result of a benchmark run, as JSON, as a printed summary and as an HTML page. */
package org.bilbrook.checker.report;
