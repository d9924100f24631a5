# An export with only a new `InstrId` was paid again

**Found by** an independent test of payments, which saw it once.

**How it showed.** A payment settled with an `InstrId` and a `UETR` or `TxId`. Its next export had the same parties, date, amount and text, and a new `InstrId` as its only reference. It settled too.
At commit e26fa9a a payment key refused it, and the owner key paid it.

**Cause.** A different `InstrId` counted as proof of another payment, although a sender can number it per message. [The new fingerprint](fingerprint-in-its-own-stanza.md) let every key see that difference.

**Fix.** An `InstrId` distinguishes two payments only if neither has another reference. Every key refuses the export, as it does in the reverse order. Fingerprints and markers are unchanged.

**Cost.** A distinct payment with only an `InstrId` is refused within 6 days of one with a `UETR` or `TxId`, no `EndToEndId`, and the same amount, parties and text. Its row has 4 search keys per date instead of 2.

**Test.** `TestNewExportWithOnlyAnInstructionIDPaysNothingAgain`, which used to require that the owner key pays this export.
