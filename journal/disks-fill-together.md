# Nodes with equal disks fill them at about the same time

- **Found by:** a documented limit.
- **Cause:** every node stores the same blocks, and keeps them by default.
- **Not fixed:** a node that cannot store a block must not vote for it. Pruning by default, or on a full disk, would delete the only copies of confirmed transfers on all
  nodes at once, and IDs and headers would still grow without bound. Refusing payments earlier is the same outage. The node loses nothing, and resumes once there is space.
- **Later:** protocol version 5 prunes by default what the [archive nodes](archive-nodes.md) have attested. A disk that is full for another reason still stops its node.
- **Tests:** `TestNodeWithDefaultSettingsOutlastsAFullDisk` is an expected failure. `TestFullDiskStopsTheNodeAndLosesNoReceipt` shows the rest.
