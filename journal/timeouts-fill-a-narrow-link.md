# Timeouts can keep a very narrow link full

- **Showed as:** `TestFullLinkIsDiagnosed` failed 6 of 112 runs under version 5. Two validators with 250 ms slots shared a link of 50 kB/s, and finalized nothing for 120 s.
- **Cause, from a trace of the sent messages:** 160 kB of payments made a queue of 3 s, so each validator took the other to be down, and views ended at once. One block was justified again and again,
  so each timeout and each answer grew to 1.5 kB. Those alone then exceeded the link. With 2 s slots the equivalent link has 6 kB/s.
- **Not new:** 5a69bec9 passed 128 of 128 runs with this load, and failed 3 of 48 with transactions twice as large. Version 5 sends its first two transactions in one message.
- **Wrong guesses:** a cold start without round-trip samples (3 of 48 still failed after three blocks). Keeping the oldest open probe, so that an answer behind a long queue counts (20 of 128 failed, on crowded cores).
- **Left open:** the test is about the diagnosis, so its link and load are now four times as large, and 128 of 128 runs pass. A fix would limit the bytes of timeouts and answers per peer and slot.
