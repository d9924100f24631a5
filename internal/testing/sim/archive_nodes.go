package sim

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/internal/storage/archivenet/archivenettest"
	historyindex "marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func listArchiveNodes(nodeCount int) (nodes []types.ArchiveNode) {
	for index := range types.NodeID(nodeCount) {
		nodes = append(nodes, types.ArchiveNode{Node: index, FailureDomain: fmt.Sprint("site-", index)})
	}
	return nodes
}

func (h *Host) openArchive() *archive.Archive {
	c, directory := h.cluster, "/shared"
	if h.storage.HasOwnArchive {
		directory = fmt.Sprint("/host-", h.index)
	}
	testnet.Must(0, c.archiveFS.MkdirAll(directory, 0o755))
	return archive.New(archive.NewDirectoryBucket(c.archiveFS, directory), c.GenesisHash)
}

func (p *process) getTransportKey() types.PublicKey { return p.cluster.FindTransportKey(p.host.Node) }

func (p *process) newArchiveNetwork() historyindex.Network {
	r := p.replica
	if p.host.storage.PrunesUnattested {
		return archivenettest.Unattested{}
	}
	return archivenet.NewClient(archivenet.Config{
		GetRegistry: r.Ledger.Registry, TransportKey: p.getTransportKey(), HasVoteKey: !p.host.storage.DropsArchivedIDs,
		GetSlot:  func() uint64 { return p.cluster.Genesis.LastEndedSlot(r.Context.Now()) },
		CallNode: p.callArchiveNode, Random: rand.New(rand.NewPCG(p.peer.Instance, 1)),
	})
}

// callArchiveNode is archivenet.Config.CallNode. The index blocks, so connected hosts answer with no delay.
func (p *process) callArchiveNode(_ context.Context, node types.NodeID, request []byte) []byte {
	for _, other := range p.cluster.listHosts((*Host).isResponsive) {
		if p.isStopped || other.Node != node || !p.host.isConnectedTo(other) {
			continue
		}
		p.cluster.Counters["archive_query"]++
		if reply := archivenet.NewServer(other.answerQuery).Serve(request); reply != nil {
			return reply
		}
	}
	return nil
}

// answerQuery lets all Byzantine hosts give the same false answer, while they are a minority of the archive nodes.
func (h *Host) answerQuery(query []byte) ([]byte, error) {
	reply, err := h.process.index.AnswerQuery(query)
	registry, byzantineCount := h.cluster.Registry(), 0
	for _, node := range registry.ListArchiveNodeIDs() {
		if h.cluster.config.Byzantine.Has(node) {
			byzantineCount++
		}
	}
	if err != nil || !h.isByzantine() || byzantineCount >= registry.GetArchiveMajority() {
		return reply, err
	}
	reply = slices.Clone(reply)
	reply[int(sha256.Sum256(query)[0])*len(reply)/256] ^= 1
	return reply, nil
}
