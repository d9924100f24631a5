# `proposal approve` could sign another proposal than the one shown

**Found by** a documented limit.

**How it showed.** A node showed the suspension of one member, and the approval suspended another.

**Cause.** `show`, `list` and `approve` each trusted the node's description.

**Fix.** They compare the content, the creator and the affected members with the registry that a state root proves. Requiring `--content` would not do, since that file came from the same node.

**Cost.** They need the genesis file, and wait for one block after a proposal's creation or the node's start.

**Test.** `TestFalseProposalIsNeitherShownNorSigned`.
