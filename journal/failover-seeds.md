# Seeds with failovers

`TestRandomFailovers` draws takeovers, returning primaries, restores, changes of store and true confirmations together ([simulator.md](../docs/simulator.md#random-runs)).
