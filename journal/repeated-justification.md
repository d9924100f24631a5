# A block that was justified 1,024 times halted the chain

**Found by** a documented limit. In the simulator, four validators whose finalizing votes were lost for 3,000 slots reached it after 1,035 views, and never finalized again.

**Cause.** Each view that justifies the block again adds a certificate to its proof, and the format holds 1,024. The path cannot be shortened, because it is the evidence of claim 3,
and a block that ends its era can have no child.

**Fix.** From 512 certificates on, each new one postpones the validator's timeouts: by a quarter slot, and twice as long per 16 more. A further certificate needs a view change,
and so the timeout of a validator that approved the previous one. At 2 s slots the limit is then over ten years away, with no change of format. The same run now finalizes.

A minimum duration for every view, from 32 certificates on, was the first idea. It would also slow the replacement of leaders that are down, and shorter stalls.

**Cost.** None in the first 512 justifications, about 50 minutes in that run. After that, finality can resume later than the fault ends, by up to about a sixteenth of the stall.

**Tests.** `TestBlockCannotReachTheLimitOfCertificates`, `TestOnlyANewCertificatePostponesATimeout`, `TestRepeatedJustificationsArePaced`. The full run takes 78 s without the fix, so the last one starts the pacing at once.
