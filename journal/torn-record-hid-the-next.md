# A torn record could hide the next one

**Found by** a test of the record files that failed now and then.

**How it showed.** A record that was appended and synced after a truncation was absent from the next scan.

**Cause.** The torn record lacked one byte, and the file's random marker began with that byte, which happens once in 256 times. The appended record thus completed
the torn one. The scan accepted that, continued inside the next marker, and searched only forward.

**Fix.** After a failure, the search starts 7 bytes before the end of the last record. Existing files benefit too, and it costs nothing.

**Test.** `TestRecordThatCompletesATornOneIsFound`.
