package check

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// maxHistorySlots bounds the connectivity scan and the data per block. It is 4.6 days of 2 s slots.
const maxHistorySlots = 200_000

// observations are the streams that describe the whole network, and do not grow with the duration.
type observations struct {
	faults        []record.Fault
	processEvents []record.ProcessEvent
	submissions   []record.Submission
	forkReports   []record.ForkReport
	refusedProofs []record.RefusedProof
}

// shard is one history directory, without the streams that the checks read incrementally.
type shard struct {
	*record.Manifest
	observations
	directory        string
	genesis          types.Genesis
	earlierHashes    []types.Hash
	eras             []types.EraProof
	operations       []record.Operation
	exportedEvidence []types.EvidenceRecord
	// blockHeaders is set by checkChain. Shards share equal headers.
	blockHeaders []*types.Header
	// enactments is the result of listEnactments.
	enactments []client.Proposal
	// payoutEntries is set by the replay.
	payoutEntries []record.Entry
}

// history is the union of the shards. Its process events ascend in time.
type history struct {
	observations
	statusLog        *statusLog
	shards           []*shard
	genesis          *types.Genesis
	slot             time.Duration
	start, finish    record.Time
	nodes            []record.Node
	nodesByValidator map[types.NodeID][]int
	isMisbehaving    map[types.NodeID]bool
	expectsFork      bool
	hasFaultTimeline bool

	expectsWait, hasPersistentStores bool
}

func readHistory(directories []string, options Options, config spillConfig) (*history, error) {
	if len(directories) == 0 {
		return nil, errors.New("no history directory was given")
	}
	h := &history{shards: make([]*shard, len(directories)), nodesByValidator: map[types.NodeID][]int{}, isMisbehaving: map[types.NodeID]bool{}}
	var group errgroup.Group
	for index, directory := range directories {
		h.shards[index] = &shard{directory: directory}
		group.Go(h.shards[index].readFiles)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	first := h.shards[0]
	h.genesis, h.slot = &first.genesis, time.Duration(first.genesis.SlotMilliseconds)*time.Millisecond
	h.start, h.finish, h.nodes, h.expectsFork, h.hasFaultTimeline = first.Start, first.Finish, first.Nodes, first.ExpectsFork, first.HasFaultTimeline
	h.expectsWait, h.hasPersistentStores = first.ExpectsWait, first.HasPersistentStores
	for index, s := range h.shards {
		if err := cmp.Or(s.validate(), s.checkSameLoad(h.shards[:index])); err != nil {
			return nil, fmt.Errorf("%s: %w", s.directory, err)
		}
		h.mergeShard(s)
	}
	for _, validator := range options.MisbehavingValidators {
		h.isMisbehaving[types.NodeID(validator)] = true
	}
	for index, node := range h.nodes {
		h.nodesByValidator[node.Validator] = append(h.nodesByValidator[node.Validator], index)
	}
	slices.SortStableFunc(h.processEvents, func(a, b record.ProcessEvent) int { return cmp.Compare(a.Time, b.Time) })
	h.statusLog = newStatusLog(config, h.start, h.slot)
	for _, s := range h.shards {
		getNode := func(sample *record.StatusSample) int { return sample.Node }
		group.Go(func() error { return visitNodeStream(s, record.Statuses, getNode, h.statusLog.addSample) })
	}
	return h, group.Wait()
}

// visitNodeStream is visitStream for values that name a node. An invalid node index is an error.
func visitNodeStream[T any](s *shard, stream record.Stream[T], getNode func(*T) int, visit func(*T)) error {
	var nodeErr error
	err := visitStream(s.directory, stream, func(value *T) {
		if nodeErr = cmp.Or(nodeErr, s.validateNodes(getNode(value))); nodeErr == nil {
			visit(value)
		}
	})
	if nodeErr != nil {
		return fmt.Errorf("%s: %w", s.directory, nodeErr)
	}
	return err
}

func (h *history) mergeShard(s *shard) {
	h.finish = max(h.finish, s.Finish)
	h.faults = append(h.faults, s.faults...)
	h.processEvents = append(h.processEvents, s.processEvents...)
	h.submissions = append(h.submissions, s.submissions...)
	h.forkReports = append(h.forkReports, s.forkReports...)
	h.refusedProofs = append(h.refusedProofs, s.refusedProofs...)
	s.observations = observations{}
	for _, validator := range s.MisbehavingValidators {
		h.isMisbehaving[validator] = true
	}
}

// startRead reads stream into values on a goroutine of group.
func startRead[T any](group *errgroup.Group, directory string, stream record.Stream[T], values *[]T) {
	group.Go(func() (err error) {
		*values, err = stream.ReadAll(directory)
		return err
	})
}

func (s *shard) readFiles() (err error) {
	if s.Manifest, err = record.ReadManifest(s.directory); err != nil {
		return err
	}
	path := filepath.Join(s.directory, record.GenesisFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &s.genesis); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	group := new(errgroup.Group)
	startRead(group, s.directory, record.Faults, &s.faults)
	startRead(group, s.directory, record.ProcessEvents, &s.processEvents)
	startRead(group, s.directory, record.Submissions, &s.submissions)
	startRead(group, s.directory, record.ForkReports, &s.forkReports)
	startRead(group, s.directory, record.RefusedProofs, &s.refusedProofs)
	startRead(group, s.directory, record.EarlierHashes, &s.earlierHashes)
	startRead(group, s.directory, record.Eras, &s.eras)
	startRead(group, s.directory, record.Operations, &s.operations)
	startRead(group, s.directory, record.ExportedEvidence, &s.exportedEvidence)
	return group.Wait()
}

// validate refuses what no recorder writes, so that the checks can index by node.
func (s *shard) validate() error {
	for _, state := range []*record.LedgerState{s.Opening, cmp.Or(s.Closing, s.Opening)} {
		if state == nil || state.Validators == nil || state.Penalties == nil {
			return errors.New("the opening or closing state lacks its validators or penalties")
		}
	}
	slotMicroseconds := record.Time(s.genesis.SlotMilliseconds) * 1000
	if slotMicroseconds == 0 || s.Start < 0 || s.Finish < s.Start || (s.Finish-s.Start)/slotMicroseconds > maxHistorySlots {
		return fmt.Errorf("the run lasts %v in slots of %d ms, expected 0 to %d slots", s.Finish.Sub(s.Start), s.genesis.SlotMilliseconds, maxHistorySlots)
	}
	nodes := slices.Clone(s.Shard.Nodes)
	for _, event := range s.processEvents {
		nodes = append(nodes, event.Node)
	}
	for _, submission := range s.submissions {
		nodes = append(nodes, submission.Node)
	}
	for _, refused := range s.refusedProofs {
		if refused.Node != record.UnknownNode {
			nodes = append(nodes, refused.Node)
		}
	}
	for _, fault := range s.faults {
		nodes = append(append(nodes, fault.Nodes...), fault.Peers...)
	}
	if slices.ContainsFunc(s.forkReports, func(served record.ForkReport) bool { return served.Report == nil }) {
		return errors.New("a fork report is null")
	}
	return s.validateNodes(nodes...)
}

func (s *shard) validateNodes(nodes ...int) error {
	if index := slices.IndexFunc(nodes, func(node int) bool { return node < 0 || node >= len(s.Nodes) }); index >= 0 {
		return fmt.Errorf("node index is %d, expected 0 to %d", nodes[index], len(s.Nodes)-1)
	}
	return nil
}

func (s *shard) checkSameLoad(others []*shard) error {
	for _, other := range others {
		if s.Start != other.Start || !slices.Equal(s.Nodes, other.Nodes) || hashGenesis(&s.genesis) != hashGenesis(&other.genesis) {
			return fmt.Errorf("its start, nodes or genesis differ from those of %s: check separate runs separately", other.directory)
		}
		if s.Shard.Index == other.Shard.Index {
			return fmt.Errorf("shard %d is also in %s", s.Shard.Index, other.directory)
		}
	}
	return nil
}

func (h *history) getBlockTime(slot uint64) record.Time {
	return record.NewTime(h.genesis.Time).Add(time.Duration(slot) * h.slot)
}

// convertToSlots rounds to two decimals.
func (h *history) convertToSlots(duration time.Duration) float64 {
	return math.Round(100*float64(duration)/float64(h.slot)) / 100
}

// formatTime formats instant relative to the start of the run.
func (h *history) formatTime(instant record.Time) string {
	return fmt.Sprintf("%.2f s", instant.Sub(h.start).Seconds())
}

func (h *history) isHonestNode(node int) bool { return !h.isMisbehaving[h.nodes[node].Validator] }

func (h *history) isPair(validator types.NodeID) bool { return len(h.nodesByValidator[validator]) > 1 }
