// Package session records one history: it reads the ledger, sends load while it
// observes the nodes, reads the ledger again and checks the final balances.
package session

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/load"
	"marlowe.example/marrow/internal/testing/lab/observe"
	"marlowe.example/marrow/internal/testing/lab/record"
)

const maxProblems = 100

// Session is a history that is being recorded.
type Session struct {
	Writer    *record.Writer
	Generator *load.Generator

	directory       string
	observer        *observe.Observer
	stopObserver    func()
	openingBalances []record.Balances
	// problemMutex guards manifest.Problems.
	problemMutex sync.Mutex
	manifest     record.Manifest
}

// Open starts a history in directory. The caller sets the manifest's name,
// seed, shard and expectations, and must call Close.
func Open(ctx context.Context, directory string, network *devnet.Network, clients []*client.Client, profile load.Profile, manifest record.Manifest) (*Session, error) {
	keys, err := network.ReadMemberKeys()
	if err != nil {
		return nil, err
	}
	submitters, err := load.NewSubmitters(network, manifest.Shard, &profile)
	if err != nil {
		return nil, err
	}
	manifest.Version, manifest.MaxAttempts = record.Version, profile.MaxAttempts
	manifest.ExpectsOverload = profile.ExpectsOverload
	for _, node := range network.Nodes {
		manifest.Nodes = append(manifest.Nodes, record.Node{Validator: node.Index, URL: node.API})
	}
	s := &Session{directory: directory, manifest: manifest}
	if s.Writer, err = record.NewWriter(directory); err != nil {
		return nil, err
	}
	s.Writer.OpenStreams()
	s.observer = &observe.Observer{Genesis: network.Genesis, Clients: clients, Shard: manifest.Shard, Writer: s.Writer}
	minHeight := s.observer.FindMaxHeight(ctx)
	s.manifest.Opening, s.openingBalances, err = s.observer.ReadState(ctx, record.OpeningBalances, minHeight)
	if err == nil {
		err = devnet.WriteJSON(filepath.Join(directory, record.GenesisFile), network.Genesis)
	}
	if err != nil {
		return nil, errors.Join(err, s.Writer.Close())
	}
	s.Generator = load.NewGenerator(load.Config{
		Profile: profile, Seed: manifest.Seed, Genesis: network.Genesis, MemberKeys: keys,
		Clients: clients, Submitters: submitters, Shard: manifest.Shard, Writer: s.Writer, ReportProblem: s.ReportProblem,
		ExpectsFork:   manifest.ExpectsFork,
		OpeningHeight: s.manifest.Opening.Height,
	})
	watchCtx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { s.observer.WatchNodes(watchCtx) })
	s.stopObserver = func() {
		cancel()
		watcher.Wait()
	}
	return s, nil
}

// ReportProblem records err, unless nil, as a failure of the run. It is safe for concurrent use.
func (s *Session) ReportProblem(err error) {
	s.problemMutex.Lock()
	defer s.problemMutex.Unlock()
	if err != nil && len(s.manifest.Problems) < maxProblems {
		s.manifest.Problems = append(s.manifest.Problems, err.Error())
	}
}

// SendLoad runs the generator until its transfers are final or it times out.
func (s *Session) SendLoad(ctx context.Context, start time.Time, duration time.Duration) {
	s.manifest.Start, s.manifest.End = record.NewTime(start), record.NewTime(start.Add(duration))
	s.Generator.Run(ctx, start, duration)
}

// Close completes the history. Its error concerns only the files: what the
// network did wrong is in the manifest's Problems.
func (s *Session) Close(ctx context.Context) error {
	s.manifest.Finish = record.Now()
	s.stopObserver()
	if !s.manifest.ExpectsFork {
		s.ReportProblem(s.readClosingState(ctx))
	}
	if err := s.Writer.Close(); err != nil {
		return err
	}
	s.problemMutex.Lock()
	defer s.problemMutex.Unlock()
	return devnet.WriteJSON(filepath.Join(s.directory, record.ManifestFile), s.manifest)
}

func (s *Session) readClosingState(ctx context.Context) error {
	minHeight := max(s.manifest.Opening.Height, s.Generator.FindHighestReceiptHeight())
	closing, balances, err := s.observer.ReadState(ctx, record.ClosingBalances, minHeight)
	if err == nil {
		s.ReportProblem(s.Generator.CheckBalances(s.openingBalances, balances))
		err = s.observer.ReadChain(ctx, s.manifest.Opening, closing)
	}
	if err != nil {
		return fmt.Errorf("read the final ledger: %w", err)
	}
	s.manifest.Closing = closing
	return nil
}
