# The layout of the code

**Problem.** `peers.Table` had 157 methods and 14 jobs, among them all routing through relays.

It now has the process's own state and the connections. Each other job is a type with its own state, and the router is in package `relay`.
The simulator's message fingerprints of 92 seeds in five modes are the same before and after.
