/** Records the feed: {@link org.bilbrook.client.recording.SignedRecorder} is the entry. */
@NullMarked
package org.bilbrook.client.recording;

import org.jspecify.annotations.NullMarked;
