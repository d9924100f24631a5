# Nodes with different user IDs could not share an archive directory

- **Found by:** an independent test of the storage libraries.
- **Cause:** every directory got mode 0700, and the unit's umask removed the group's access to files.
- **Fix:** below a root that its group can write, directories get 0770. The unit's umask is 0007; the node's own directories stay 0700.
- **Rejected:** copying the root's mode. A root with 0755 would publish every transfer to the machine's users.
- **Test:** `TestDirectoriesAreSharedOnlyBelowAGroupWritableRoot`.
