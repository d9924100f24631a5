package node

import (
	"path/filepath"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/storage/usedids"
)

func (n *node) openHistory(inheritedIDs *usedids.Set) (*history.Index, error) {
	remote, err := n.home.OpenArchive(n.options.FS)
	if err != nil {
		return nil, err
	}
	config, r := &n.home.Config, n.replica
	n.exchange = &blockExchange{ctx: r.Context, resolver: r.Resolver, listPeers: r.Peers.ListConnected, isMetered: remote != nil}
	network := archivenet.NewClient(archivenet.Config{
		GetRegistry: r.Ledger.Registry, TransportKey: n.home.TransportKey.PublicKey(), HasVoteKey: n.home.ValidatorKey != nil,
		GetSlot: func() uint64 { return n.home.Genesis.LastEndedSlot(n.options.Now()) }, CallNode: n.callArchiveNode,
	})
	options := history.Options{
		Network: network, Headers: r.Headers, NodeKey: n.home.TransportKey.PublicKey(),
		Yield: n.yieldToConsensus, Logger: n.options.Logger, InheritedIDs: inheritedIDs,
		FetchBlock: n.fetchArchivedBlock, RestoreBody: r.Store.RestoreBody,
		Retention: config.Retention.Duration, Archive: remote, ArchiveLocation: config.Archive, GetMember: n.findOwnMember,
		KeepsAllIDs: config.KeepsAllIDs,
	}
	directory := filepath.Join(n.home.DataDirectory(), home.HistoryDirectory)
	return history.Open(n.options.FS, directory, n.home.Genesis, n.replica.Store, n.replica.Ledger, options)
}

// findOwnMember returns the member that registered the node, or "".
func (n *node) findOwnMember() string {
	registry := n.replica.Ledger.Registry()
	self, isListed := registry.FindNodeByKey(n.home.TransportKey.PublicKey())
	if !isListed {
		return ""
	}
	return registry.FindNodeMember(self.ID)
}
