# Many busy members got a small one refused

A tester's case, `busy-members-shut-out-small-member`, overloaded one node with holds of 32 members. Another member with 10 transfers per second got 24 to 68 refusals, and waited for up to 14 s.

A member below its share could exceed the limit only by what the largest member held. When congestion lowered the limit, many members together held more than that.

Now a member with under 32 KiB, and less than an equal share, is admitted until the others hold 9/8 of the node's maximum. The case has no refusal, and its slowest receipt takes 2.5 s.
`TestManyBusyMembersDoNotShutOutASmallOne` shows it. The cost is that each member can keep one transaction pending in an overload.

The check ignores the size of the new transaction. With it, a busy member that has nothing pending would pass the check of a request's prefix, and be refused only after its signatures were verified.
