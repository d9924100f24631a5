# One entry page took 1.7 GiB

- **Found by:** an independent test of the clients and the API.
- **Showed as:** two pages of 10,000 entries with 32 KiB of details each raised the peak from 146 to 3,544 MiB.
- **Cause:** a page was bounded by its count alone.
- **Fix:** a page also ends after 2 MiB of details, with `next_cursor`. The same requests now leave the peak unchanged.
- **Test:** `TestEntryPageIsBoundedByItsDetails`.
