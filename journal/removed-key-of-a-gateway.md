# A gateway with a removed key served another member

**Found by** an independent tester, in `gateway/removed-key-serves-other-member`. A member removed a payment key, and another registered its public half. The restarted gateway delivered that member's events to the first one's hub.

**Cause.** A gateway is that of whichever member has its key, and the ledger freed a removed key at once.

| Option | Result |
| --- | --- |
| A flag that names the member | It protects nobody who has not set it, and requiring it breaks every installation. |
| The member's name in the cursor | It changes a format, and leaves `latest`, balances and payments open. |
| A file that remembers the member | A container loses it. |
| A proof of possession for each key | It needs a new transaction format, and the private key at each registration. |
| The ledger reserves former keys | **Chosen.** It also protects each command that takes its member from `--key`. |

**Fix.** In version 6, the list of a member's removed keys also has its latest former keys without spending, up to its existing bound of 48. Only the member's own changes evict one. The registry's layout is unchanged.
A key that was removed before version 6 is not reserved. There, the [count of each page](inbox-counts.md) refuses the hub's stored cursor.

**Cost.** Up to 1.5 KB of state per member. A new key is compared with all lists.

**Tests.** `TestFormerKeyIsReservedForItsMember`, `TestInboxRefusesTheCursorOfAnotherMember`.
