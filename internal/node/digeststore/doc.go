// Package digeststore implements signer.DigestStore on tmpfs, in a directory and in PostgreSQL (rule 11).
// See journal/digest-stores.md.
package digeststore
