# Who may add stake

In version 1 the bound on stake was per member. The cooperative's key admits members and funds them from the treasury, so four
admissions gave it a quorum in one block. A member could also reach exactly a third, where two quorums overlap in it alone. These
decisions come from reasoning and tests, not from measurements.

| Option | Why not |
| --- | --- |
| A churn limit, as in Ethereum | It only delays the takeover. |
| A proposal for every new deposit | A small validator would need about 400 firms to bring out their offline keys. |
| Trace the funding back to the treasury | One transfer through another member hides it. |
| The largest member plus all unapproved stake stays below a third | It refuses the example in `docs/launch.md`: (50,000 + 25,000) / 225,000 is exactly a third. |
| An approval makes the member independent | Two approvals of a minimal deposit would let one key grow to two thirds. |
| **Count all unapproved stake of admitted members as one holder's, up to a quarter** | Chosen. An approval covers only its amount. The quarter leaves room for honest outages, and for one new validator among three or four equal ones. |

The number of sponsored validators is bounded too, because recovery after a mass reboot needs half of the validators by count.

## Waiting for others to leave

The first version checked only additions, and returned sponsored validators to `pending` when exits raised them to a third. That left a
slow route for a founder: deposit to one unit below a third, wait for any withdrawal, and then count as a member that already had a third,
which may add up to two thirds. Refusing the other member's withdrawal would let one key hold everyone's deposit hostage. Capping the
voting weight would separate stake from deposit everywhere. So the block withdraws the unapproved excess, for both cases, and the
transition from `active` to `pending` is gone.

The largest member is never reduced below the second. With three members, each reduction would push another over a third, down to zero.

## Approved and unapproved stake together

One approval of 25% for an admitted member, plus the unapproved quarter, gave the cooperative's key 44%. Holding all sponsored stake below a
third would stop every admission once the founders fall below two thirds. So an unapproved addition is refused only if it takes the sum
across a third that the approved amounts alone do not reach. Approved amounts count before they are deposited, or the order would evade the rule.
Exits can still raise that sum to a third. Withdrawing for it would remove every unapproved small validator as approved stake nears a third.

## What remains

The ledger cannot see that two founders, or two approved members, have one owner. If penalties take all other stake, the sponsored
validators have everything; that needs offenses by over a third of the stake.

## One invariant (version 3)

Version 2 compared each block with its parent, and reduced only the largest member. With founders of 3000, 10, 1000, 1000 and 1000, the second
deposited to just below a third, crossed it when another withdrew 2, and then counted as having a third: 11,989 of 17,987, with 10 approved. A random
test that deposits to just below each threshold finds a violation in 22 of 24 seeds under version 2, and in none of 324 under version 3.

| Option | Why not |
| --- | --- |
| Reduce every member that crosses a third in the block | Still a rule about transitions, so each missed transition is permanent. A lowered approval and exits under the sponsored sum were two more. |
| Whoever has any unapproved stake stays below a third | The shortest rule, but once approved admitted members hold a third, every small validator needs a proposal. |
| **Unapproved stake gives no third that its holder would not have without it** | Chosen. It depends only on the state. Its cost: a member whose approved stake is already a third can grow to just below two thirds. |

Reducing one holder raises the others. With three members left, each round removes a few units, so minimal reductions take time linear in the stake. A closed form
needs the fixed point of a function that is not monotone. After 128 rounds the ledger therefore withdraws all unapproved stake of each violating holder.
The quarter and the validator count remain as margins for new deposits.

## Stake from before version 3

The first design let the first block of version 3 withdraw what broke the invariant. Version 1 has no approvals: with six admitted members and one
remaining founder at 1,000 each, that block cut the stake from 7,000 to 1,333. The founder then held 75%, and could decide alone or halt the network by being offline.
The withdrawal stops no attacker either, because a holder of over a third can refuse to finalize the block. So the block approves that stake, and a proposal can lower the approval.
