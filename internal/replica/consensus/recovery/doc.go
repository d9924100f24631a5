// Package recovery decides when a process may sign under protocol versions 3 and 4, which have no incarnations.
// It lets this release run such a network beside the previous one until the upgrade. Its comments cite
// the rules V1 to V4 of docs/version-4-recovery.md.
//
// Delete it in the release that raises types.MinLiveProtocolVersion to 5, together with that page,
// consensus/version4.go, peers/version4.go, signer/digest.go, tuning.Recovery's query values,
// and the messages query, query_reply and duplicate.
package recovery
