# Deposit rules

These decisions came from reasoning about the promises, not from measurements. Each has a test in `internal/ledger`.

| Problem | Option that fails | Choice |
| --- | --- | --- |
| Every active validator is convicted, but a change may not empty the set | Refusing the evidence breaks promise 4, and rule 21 then refuses every block. Sparing the last offender lets an offense go unpunished. | Take every deposit and keep the last set voting until a new validator activates. |
| A deposit could take over or halt the network | Absolute bounds alone stop working when the total stake shrinks. A cap of one third on every deposit refuses any addition by a founder that already has more, as in most networks of four validators. | Absolute bounds, and no deposit may move a member across one third or two thirds. Activation checks again, because several pending registrations can each pass alone. |
| One member uses up the 65,536 validator indexes | A limit on live validators allows registering and withdrawing forever. | 16 registrations per member, ever, for at most 4,096 members. |
| One member ends an era in every block, and every receipt grows by a proof per era | A minimum change fails, because the money comes back. | A token bucket per member: 32 changes, then one per 7,200 blocks. A full withdrawal needs no token. |
| One member opens all accounts | A global limit lets the first member take all of it. | A quota per member. Its index range is reserved, and its pages take memory only once written. |
| Rewards write 640 entries per block | Rounding each block's share down pays the smallest stakes nothing. | Accrue with 64 fractional bits, and pay every 16 blocks. |
