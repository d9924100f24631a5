# Concurrent runs of one user paid two exports of one payment

**Found by** an independent test of payments.

**How it showed.** While a payment with only an `InstrId` was in flight, an export that added a `UETR` was paid too. So were exports that only the details show to be repeats.

**Cause.** An in-flight list omitted payments without a `UETR` or `TxId`, a row's other references were not compared with it, and it has no details.

**Fix.** A list has every payment of a message. A run waits for a listed ID that is another reference of a row. If a new export can change the row's ID, it also waits for a payment
with the same payee and amount, unless a name or text is known to differ. The settled entry then decides. A run removes its list before its second pass, so that two runs do not wait for each other.

**Cost.** Every message writes a list; the time was not measured. After a run with an unknown outcome, a distinct payment with such a match waits until that run is repeated, or for 7 minutes.

**Tests.** `TestNewExportWaitsForARunWithAnUnknownOutcome`, `TestSecondPassReplacesTheListOfTheFirst`.
