// Package inject applies faults inside the lab's child processes: in proxies
// between nodes, and in nodes that run with a wrong clock, a full disk or a failing digest store.
package inject

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/types"
)

// PollInterval is how often a child process reads the conditions file.
const PollInterval = 40 * time.Millisecond

// Conditions are the faults in effect. Nodes are named by their index in
// devnet.json's nodes, so the instances of a failover pair differ.
type Conditions struct {
	Links []LinkRule            `json:"links"`
	Nodes map[int]NodeCondition `json:"nodes"`
}

// LinkRule impairs what the nodes in From send to those in To.
type LinkRule struct {
	From types.Bitmap `json:"from"`
	To   types.Bitmap `json:"to"`
	Impairment
}

// CoversLink reports whether the rule applies to what node from sends to node to.
func (r *LinkRule) CoversLink(from, to int) bool {
	return r.From.Has(types.NodeID(from)) && r.To.Has(types.NodeID(to))
}

// Impairment is the state of one direction of a link.
type Impairment struct {
	IsBlocked bool          `json:"blocked"`
	Delay     time.Duration `json:"delay_ns"`
	LossRatio float64       `json:"loss_ratio"`
}

// Limits cap one node's disk, and each direction of its link. A zero field is unlimited.
type Limits struct {
	DiskIOPS          float64 `json:"iops,omitzero" toml:"iops"`
	DiskMiBPerSecond  float64 `json:"mib_per_second,omitzero" toml:"mib_per_second"`
	LinkMbitPerSecond float64 `json:"mbit_per_second,omitzero" toml:"mbit_per_second"`
}

// NodeCondition is the state of one node's host and software.
type NodeCondition struct {
	ClockOffset time.Duration `json:"clock_offset_ns"`
	IsDiskFull  bool          `json:"disk_full"`
	IsStoreDown bool          `json:"digest_store_down"`
	Behaviors   []string      `json:"behaviors"`
	Limits      Limits        `json:"limits"`
	// ProfilePath, while set, is the destination of a CPU profile.
	ProfilePath string `json:"profile_path"`
}

// FindImpairment combines the rules for what node from sends to node to.
func (c *Conditions) FindImpairment(from, to int) (total Impairment) {
	for _, rule := range c.Links {
		if rule.CoversLink(from, to) {
			total.IsBlocked = total.IsBlocked || rule.IsBlocked
			total.Delay += rule.Delay
			total.LossRatio = max(total.LossRatio, rule.LossRatio)
		}
	}
	return total
}

// WriteFile replaces path atomically, so that no reader sees a partial file.
func (c *Conditions) WriteFile(path string) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// revision is one version of the conditions file.
type revision struct {
	Conditions
	data []byte
	// replaced is closed when the next revision is current.
	replaced chan struct{}
}

// Watcher follows a conditions file. It is safe for concurrent use.
type Watcher struct {
	path    string
	current atomic.Pointer[revision]
}

// WatchConditions reads path, and then follows it until ctx ends.
func WatchConditions(ctx context.Context, path string) (*Watcher, error) {
	w := &Watcher{path: path}
	if err := w.reloadFile(); err != nil {
		return nil, err
	}
	go func() {
		for time.Sleep(PollInterval); ctx.Err() == nil; time.Sleep(PollInterval) {
			if err := w.reloadFile(); err != nil {
				slog.Error("cannot read the conditions file", "error", err)
			}
		}
	}()
	return w, nil
}

// GetConditions returns the current conditions, which are read-only.
func (w *Watcher) GetConditions() *Conditions { return &w.current.Load().Conditions }

// GetNodeCondition returns the current condition of the node at nodeIndex.
func (w *Watcher) GetNodeCondition(nodeIndex int) NodeCondition {
	return w.current.Load().Nodes[nodeIndex]
}

func (w *Watcher) reloadFile() error {
	data, err := os.ReadFile(w.path)
	previous := w.current.Load()
	if err != nil || (previous != nil && bytes.Equal(data, previous.data)) {
		return err
	}
	next := &revision{data: data, replaced: make(chan struct{})}
	if err := json.Unmarshal(data, &next.Conditions); err != nil {
		return err
	}
	w.current.Store(next)
	if previous != nil {
		close(previous.replaced)
	}
	return nil
}
