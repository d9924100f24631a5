package apitypes

// DigestStoreKind is where a node keeps the digest that lets a later process continue its incarnation.
type DigestStoreKind string

// The kinds of digest store. All but the first survive a reboot.
const (
	DigestStoreTmpfs      DigestStoreKind = "tmpfs"
	DigestStoreDirectory  DigestStoreKind = "directory"
	DigestStorePostgreSQL DigestStoreKind = "postgresql"
)
