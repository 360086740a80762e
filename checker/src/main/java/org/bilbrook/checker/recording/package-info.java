/** Stores the events of a run in files, and replays them into the checker. */
package org.bilbrook.checker.recording;
