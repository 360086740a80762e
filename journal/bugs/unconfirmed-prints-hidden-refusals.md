# `submit --unconfirmed` printed refusals of orders that had been repeated

Found by an independent model tester of the fixed clients.

**Symptom.** After a stalled reader and a kill, 30 input lines gave 30 acknowledgements and 9 to 25 refusals.

**Cause.** `submit` hides the refusal of an order that it repeats. Since it confirms only written outcomes, such a refusal stayed
unconfirmed behind an unwritten line, and went to the next client.

**Fix.** An order is repeated only if every earlier outcome is written, so the repetition's frame confirms the refusal.

**Cost.** A refusal that arrives while an earlier outcome is being written is final.

**Test.** `OrderResubmitterTest.hidesNoRefusalThatCannotBeConfirmed`.
