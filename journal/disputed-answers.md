# Answers after a fork

A halted node served its own branch as before: `receipt` said "verified" and `statement` "complete", with exit code 0.

| Option | Why not |
| --- | --- |
| Refuse every read above the fork | The runbook needs both branches' accounts. |
| Only a `disputed` field | Finality proofs, era proofs and raw blocks have no room for one, and a caller that ignores it is as wrong as before. |
| A check in each command | About fifteen call sites, and each new command would start out wrong. |

The chosen design has one step per layer, and each fails closed. The API derives a header from the response's height, and treats a response
type that it does not know as disputed. The client turns the header into an error unless `OnDisputed` accepts it. The CLI's connection
records any such answer and replaces the exit code by 3. Code 1 would tell a script that no money has moved.

Two cases were not obvious. A statement that ends just below the fork is disputed too, because the other branch's next block may fall inside
its range. And a subscriber has received the disputed entries before the node knows, so its stream must end with an error and not idle.
