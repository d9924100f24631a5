package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	sampleReceiptFile = "sample-receipt.json"
	sampleAmount      = 12_50
	maxListedNodes    = 8
	progressInterval  = 10 * time.Second
)

var (
	errAllExited            = errors.New("all nodes have exited")
	confirmationCodePattern = regexp.MustCompile(`confirmation code (\w+)`)
	shellSafePattern        = regexp.MustCompile(`^[A-Za-z0-9_./:+-]+$`)
)

// supervisor owns the processes of a running network.
type supervisor struct {
	*Network
	output    *log.Logger
	clients   []*client.Client
	processes []*process.Process
	gateways  []*process.Process
}

// Run starts "EXECUTABLE node" for every node, settles a sample transfer, starts two
// gateways, and stops all when ctx ends. A node that exits is reported, not restarted.
func (n *Network) Run(ctx context.Context, executable string, output io.Writer) (err error) {
	s := &supervisor{Network: n, output: log.New(output, "", 0)}
	if s.clients, err = n.NewClients(); err != nil {
		return err
	}
	if err := n.checkPorts(); err != nil {
		return err
	}
	defer func() {
		// A gateway needs its nodes for the outcomes of its last payments.
		process.StopAll(s.gateways)
		process.StopAll(s.processes)
	}()
	runCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := s.startNodes(runCtx, cancel, executable); err != nil {
		return err
	}
	if err = s.demonstrateTransfer(runCtx); err == nil {
		s.printNextSteps(s.startGateways(runCtx, executable, s.listFirstURLs()))
		<-runCtx.Done()
	}
	if ctx.Err() != nil {
		s.output.Print("Stopping. The same command reopens this network.")
		err = nil
	} else if runCtx.Err() != nil {
		err = context.Cause(runCtx)
	}
	return err
}

func (s *supervisor) startNodes(ctx context.Context, cancel context.CancelCauseFunc, executable string) error {
	s.output.Printf("Starting the %d-validator network in %s", len(s.Nodes), s.Directory)
	var exitedCount atomic.Int64
	for nodeIndex, node := range s.Nodes {
		child, err := s.StartNode(nodeIndex, executable, "node")
		if err != nil {
			return fmt.Errorf("start node %d: %w", nodeIndex, err)
		}
		s.processes = append(s.processes, child)
		if len(s.Nodes) <= maxListedNodes {
			s.output.Printf("  node %d: %s, process %d", nodeIndex, node.API, child.ID())
		}
		go func() {
			if description := child.DescribeExit(); ctx.Err() == nil {
				s.output.Printf("Node %d exited (%s). To restart it:\n  %s node --home %s", nodeIndex, description, formatProgram(), s.quotePath(node.Home))
			}
			if exitedCount.Add(1) == int64(len(s.Nodes)) {
				cancel(errAllExited)
			}
		}()
	}
	return nil
}

func (s *supervisor) demonstrateTransfer(ctx context.Context) error {
	// The treasury pays, so that every member keeps at least its initial balance.
	key, err := home.ReadSigningKey(s.ResolvePath(s.CooperativeKey))
	if err != nil {
		return err
	}
	transfer := types.Transfer{
		ID: fmt.Sprintf("sample-%d", time.Now().UnixMilli()), Amount: sampleAmount, Memo: "devnet sample",
		From: types.Account{Member: types.TreasuryMember}, To: types.Account{Member: s.Members[0].Name},
	}
	progress := rate.Sometimes{Interval: progressInterval}
	progress.Do(func() {}) // The first report is due after one interval.
	var outcomes []client.Outcome
	var submitErr error
	readyCount, readyIndex := 0, 0
	err = WaitUntil(ctx, func() error {
		for ; readyCount < len(s.Nodes); readyCount++ {
			if _, err := CheckReady(ctx, s.clients[readyCount]); err == nil {
				readyIndex = readyCount
			} else if s.processes[readyCount].IsRunning() {
				if confirmationCodePattern.MatchString(err.Error()) {
					s.confirmDisks(ctx)
				}
				progress.Do(func() { s.output.Printf("Waiting for node %d: %v", readyCount, err) })
				return err
			}
		}
		readyCount = 0
		outcomes, submitErr = s.clients[readyIndex].Execute(ctx, key, &types.Transaction{Member: types.TreasuryMember, Transfers: []types.Transfer{transfer}})
		if outcomes == nil {
			return nil // The transaction is refused for good.
		}
		return submitErr
	})
	if err != nil {
		return err
	}
	if submitErr != nil || !outcomes[0].HasReceipt() {
		// A reopened network is still usable after, for example, a rotation of the cooperative's key.
		s.output.Printf("The sample transfer has no receipt: error %v, outcomes %+v", submitErr, outcomes)
	} else if err := s.verifySample(ctx, s.clients[readyIndex], outcomes[0].Receipt()); err != nil {
		return fmt.Errorf("verify the sample receipt: %w", err)
	}
	return nil
}

// confirmDisks acts as `marrow confirm-intact` on each node that offers it. The supervisor runs every node of the
// network, so no other host exists, and whatever their disks have is the latest state.
func (s *supervisor) confirmDisks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second+2*s.Genesis.SlotDuration())
	defer cancel()
	var confirmations sync.WaitGroup
	var confirmedCount atomic.Int64
	for nodeIndex, node := range s.Nodes {
		confirmations.Go(func() {
			status, err := s.clients[nodeIndex].GetStatus(ctx)
			if err != nil {
				return
			}
			h, match := &home.Home{Directory: s.ResolvePath(node.Home)}, confirmationCodePattern.FindStringSubmatch(status.WaitingReason)
			if match == nil {
				return
			}
			err = h.ConfirmIntactDisk(ctx, match[1], true)
			if unreachable, isUnreachable := errors.AsType[*signer.UnreachableStoresError](err); isUnreachable {
				err = h.ConfirmIntactDisk(ctx, match[1], true, unreachable.ListIDs()...)
			}
			if err == nil {
				confirmedCount.Add(1)
			}
		})
	}
	if confirmations.Wait(); confirmedCount.Load() > 0 {
		s.output.Printf("Confirmed the disks of %d nodes.", confirmedCount.Load())
	}
}

// verifySample saves receipt and verifies the file as "marrow verify" does.
func (s *supervisor) verifySample(ctx context.Context, nodeClient *client.Client, receipt *types.Receipt) error {
	path := s.ResolvePath(sampleReceiptFile)
	if err := errors.Join(nodeClient.AttachEras(ctx, receipt), WriteJSON(path, receipt)); err != nil {
		return err
	}
	if _, err := home.ParseFile(path, verify.New(s.Genesis).VerifyDocument); err != nil {
		return err
	}
	s.output.Printf("\nSample transfer %s: %s from %v to %v %s at height %d.\nReceipt verified with only the genesis file: %s",
		receipt.ID, receipt.Amount, receipt.From, receipt.To, receipt.Status, receipt.Height, path)
	return nil
}

func (s *supervisor) listFirstURLs() (urls []string) {
	for _, node := range s.Nodes[:min(len(s.Nodes), defaultValidatorCount)] {
		urls = append(urls, node.API)
	}
	return urls
}

func (s *supervisor) printNextSteps(gatewaySteps string) {
	urls := s.listFirstURLs()
	var credentials string
	if s.TokenFile != "" {
		credentials = fmt.Sprintf(" --token-file %s --ca %s", s.quotePath(s.TokenFile), s.quotePath(s.AuthorityFile))
	}
	s.output.Printf(`
The network is ready. In another terminal:

  export MARROW_NODE=%[2]s
  export MARROW_GENESIS=%[3]s
  %[1]s status%[4]s
  %[1]s transfer --key %[5]s --to %[6]s --amount 12.50 --receipt receipt.json%[4]s
  %[1]s verify receipt.json
  %[1]s balance %[6]s%[4]s

%[9]s

Explorer: %[7]s/
Logs: %[8]s
Press Ctrl-C to stop.`,
		formatProgram(), strings.Join(urls, ","), s.quotePath(s.GenesisFile), credentials,
		s.quotePath(s.Members[0].Key), s.Members[1].Name, urls[0], s.ResolvePath(LogDirectory), gatewaySteps)
}

func (n *Network) quotePath(relativePath string) string {
	return quoteForShell(n.ResolvePath(relativePath))
}

func quoteForShell(word string) string {
	if shellSafePattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// formatProgram returns the command with which the user started this program.
func formatProgram() string {
	if process.IsGoRun() {
		return "go run ./cmd/marrow"
	}
	return quoteForShell(os.Args[0])
}
