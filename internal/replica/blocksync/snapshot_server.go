package blocksync

import (
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// maxCachedChunks covers the parts that the peers of a common restore request at one time.
const maxCachedChunks = 32

type chunkKey struct{ snapshotHeight, index uint64 }

// newSnapshotService gives the probes for a new download their own shard, because they can wait for a write.
func (s *server) newSnapshotService() resolver.Service[snapshotRequest] {
	service := newService(s, wire.KindSnapshotRequest, s.readSnapshot)
	service.MaxQueuedPerNode, service.BacklogWait = s.tuning.MaxQueuedPieces, s.tuning.MaxSyncServerWait
	service.IsBulk = func(request *snapshotRequest) bool { return request.isProbe && request.snapshotHeight == 0 }
	handleStored := service.Handle
	service.Handle = func(peer wire.Peer, request *snapshotRequest, respond func(codec.Value)) {
		if service.IsBulk(request) {
			s.snapshots.prepareOffer(func() { handleStored(peer, request, respond) })
		} else {
			handleStored(peer, request, respond)
		}
	}
	return service
}

// readChunk caches its results, because a chunk has one checksum and many parts.
func (s *server) readChunk(key chunkKey) ([]byte, error) {
	if chunk, isCached := s.chunks.Get(key); isCached && slices.Contains(s.store.ListSnapshots(), key.snapshotHeight) {
		s.store.RenewSnapshotLease(key.snapshotHeight)
		return chunk, nil
	}
	chunk, err := s.store.ReadSnapshotChunk(key.snapshotHeight, key.index)
	if err == nil {
		s.chunks.Add(key, chunk)
	}
	return chunk, err
}

func (s *server) readSnapshot(request *snapshotRequest) (codec.Value, error) {
	if request.isProbe {
		return s.readOffer(request)
	}
	chunk, err := s.readChunk(chunkKey{request.snapshotHeight, request.partIndex / partsPerChunk})
	if err != nil {
		return nil, err
	}
	offset := int(request.partIndex%partsPerChunk) * snapshotPartBytes
	if offset >= len(chunk) {
		return nil, blockstore.ErrNotFound
	}
	return new(snapshotPart(chunk[offset:min(offset+snapshotPartBytes, len(chunk))])), nil
}

// readOffer offers the snapshot that the peer is fetching, or else the newest whose root is finalized.
func (s *server) readOffer(request *snapshotRequest) (*snapshotOffer, error) {
	var ancestorHash types.Hash
	if ancestor, err := s.store.ReadHeader(request.tipHeight); err == nil {
		ancestorHash = ancestor.Hash()
	} else if !errors.Is(err, blockstore.ErrHeaderPruned) {
		return nil, err
	}
	heights := s.store.ListSnapshots()
	maps.DeleteFunc(s.partHashes, func(height uint64, _ []types.Hash) bool { return !slices.Contains(heights, height) })
	if slices.Contains(heights, request.snapshotHeight) {
		// On a slow link, the interval between a peer's requests for parts can exceed the lease.
		s.store.RenewSnapshotLease(request.snapshotHeight)
		heights = append(heights, request.snapshotHeight)
	}
	for _, height := range slices.Backward(heights) {
		manifest, manifestErr := s.store.ReadSnapshotManifest(height)
		proof, proofErr := s.store.ReadFinalityProof(height + 1)
		if height <= request.tipHeight || manifestErr != nil || proofErr != nil || s.hashParts(height) != nil {
			continue
		}
		manifest.Root = proof.ProvenHeader().ParentStateRoot
		path, err := s.prover.ReadHistoryPath(height+1, request.pathHeight)
		return &snapshotOffer{
			ancestorHash: ancestorHash, manifest: *manifest, partHashes: s.partHashes[height],
			rootProof: *proof, historyPath: path,
		}, err
	}
	return nil, blockstore.ErrNotFound
}

// hashParts adds the snapshot at height to s.partHashes, unless it is there.
func (s *server) hashParts(height uint64) error {
	if s.partHashes[height] != nil {
		return nil
	}
	reader, err := s.store.OpenSnapshot(height)
	if err != nil {
		return err
	}
	defer reader.Close()
	var hashes []types.Hash
	for part := make([]byte, snapshotPartBytes); err == nil; {
		var sizeBytes int
		if sizeBytes, err = io.ReadFull(reader, part); sizeBytes > 0 {
			hashes = append(hashes, sha256.Sum256(part[:sizeBytes]))
		}
	}
	if errors.Is(err, blockstore.ErrNotFound) || (!errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF)) {
		return err
	}
	s.partHashes[height] = hashes
	return nil
}
