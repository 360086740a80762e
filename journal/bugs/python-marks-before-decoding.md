# The Python feed decided the late mark before it decoded the results

Fixed. Found by an independent model tester of the clients, on real processes without a fault. 0.4.0 has it too.

**Symptom.** With bursts of 1,000 results, 21 of 30 and 19 of 33 unmarked deliveries reached the application 2 to 10 ms after a Java client's. The target was 2 ms.

**Cause.** `read_feed` computed `is_late`, and then decoded and checked the attached results.

**Fix.** The mark is computed last, as in Java.

**Test.** `test_decides_late_mark_after_decoding_results` failed first.
