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
