// Command recordcheck runs a cluster under load and faults, and checks every API response against its own replay
// of the chain. It shares no checks with marrow-lab.
package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"marlowe.example/marrow/types"
)

var (
	directory       = flag.String("directory", "", "new output directory")
	release         = flag.String("release", "", "directory with marrow and marrow-lab")
	previousRelease = flag.String(
		"previous-release",
		"",
		"directory with the marrow and marrow-lab of protocol version 5, from which the network upgrades",
	)
	basePort             = flag.Int("base-port", 20000, "first of 250 ports")
	duration             = flag.Duration("duration", 90*time.Second, "duration of the load")
	slot                 = flag.Duration("slot", 500*time.Millisecond, "slot duration")
	faultList            = flag.String("faults", "all", "comma-separated fault kinds, all or none")
	maxFaultDuration     = flag.Duration("max-fault", 8*time.Second, "maximum duration of a fault")
	writerCount          = flag.Int("writers", 16, "concurrent submitters")
	hubCount             = flag.Int("hub-writers", 12, "concurrent payers of each hub; 0 starts no gateway")
	readerCount          = flag.Int("readers", 6, "concurrent readers")
	bulkPercent          = flag.Int("bulk-percent", 1, "percentage of transactions with up to 1,024 transfers")
	blockTransferLimit   = flag.Uint64("block-transfers", 0, "max_block_transfers to enact, which fills the blocks; use it with -bulk-percent 0")
	liePercent           = flag.Int("lie-percent", 0, "percentage of false responses from each gateway's first -lying-nodes nodes")
	lyingNodeCount       = flag.Int("lying-nodes", 1, "number of a gateway's three nodes that lie with -lie-percent")
	retention            = flag.Duration("retention", 30*time.Second, "retention of every node")
	groupBlockCount      = flag.Int("group-blocks", 64, "blocks that are pruned at once")
	persistentStoreCount = flag.Int("persistent-stores", 2, "nodes with a digest store in a directory")
	archiveCount         = flag.Int("archives", 2, "nodes with their own archive")
	bucketURL            = flag.String("bucket", "", "URL of an S3 bucket that replaces the archive directories")
	bucketCredentials    = flag.String("bucket-credentials", "", "archive_credentials_file for -bucket")
	ignoredRules         = flag.String("ignore", "^$", "regular expression for rules whose violations are only counted")

	runStartTime = time.Now()
	isStopping   atomic.Bool
	httpClient   = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

	reportMutex                  sync.Mutex
	counters, violations         = map[string]int{}, map[string]int{}
	recordWriter, violationsFile = io.Discard, io.Discard
)

// exchange is one request and its response.
type exchange struct {
	Node, Status    int
	Path            string
	Start, End      time.Time
	MinHeight       uint64
	Request, Answer string
	code            string
	// usesPreviousRelease is that of the instance at Start.
	usesPreviousRelease bool
}

func must[T any](value T, err error) T {
	if err != nil {
		logEvent("set-up failed: %v", err)
		stopCluster()
		os.Exit(2)
	}
	return value
}

func logEvent(format string, arguments ...any) {
	fmt.Printf("%s %s\n", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func addCount(name string, count int) {
	reportMutex.Lock()
	defer reportMutex.Unlock()
	counters[name] += count
}

func reportViolation(rule string, e *exchange, format string, arguments ...any) {
	reportMutex.Lock()
	defer reportMutex.Unlock()
	if isIgnored, _ := regexp.MatchString(*ignoredRules, rule); isIgnored {
		counters["ignored "+rule]++
		return
	}
	if violations[rule]++; violations[rule] > 6 {
		return
	}
	if e == nil {
		e = &exchange{Node: -1}
	}
	message := fmt.Sprintf(format, arguments...)
	logEvent(
		"VIOLATION %s node=%d start=%s end=%s %.200s: %.700s",
		rule,
		e.Node,
		e.Start.UTC().Format("04:05.000"),
		e.End.UTC().Format("04:05.000"),
		e.Path,
		message,
	)
	_ = json.NewEncoder(violationsFile).Encode(map[string]any{"rule": rule, "message": message, "exchange": e})
}

// sendRequest records the exchange and checks the format of an error. Status is 0 after a transport error.
func sendRequest(node int, path string, body any, minHeight uint64, timeout time.Duration) *exchange {
	e, method := &exchange{Node: node, Path: path, Start: time.Now(), MinHeight: minHeight}, "GET"
	e.usesPreviousRelease = instances[node].usesPreviousRelease.Load()
	var encoded []byte
	if body != nil {
		method, encoded = "POST", must(json.Marshal(body))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, method, formatURL(node)+path, bytes.NewReader(encoded)))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Marrow-Client-Version", "5")
	if minHeight > 0 {
		request.Header.Set("Marrow-Min-Height", strconv.FormatUint(minHeight, 10))
	}
	response, err := httpClient.Do(request)
	var data []byte
	if err == nil {
		data, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if e.End, e.Request = time.Now(), string(encoded); err == nil {
		e.Status, e.Answer = response.StatusCode, string(data)
	}
	if e.Status >= 300 {
		var problem struct{ Code string }
		if json.Unmarshal(data, &problem) != nil || problem.Code == "" ||
			response.Header.Get("Content-Type") != "application/problem+json" {
			reportViolation("problem document", e, "%s", data)
		}
		if (e.Status == 429 || e.Status >= 500) && response.Header.Get("Retry-After") == "" {
			reportViolation("Retry-After", e, "%s", data)
		}
		if e.code = problem.Code; slices.Contains([]string{"internal", "pruned", "halted", "disputed"}, e.code) {
			reportViolation("unexpected code "+e.code, e, "%s", data)
		}
		addCount("problem "+e.code, 1)
	}
	recordExchange(e)
	return e
}

func recordExchange(e *exchange) {
	truncated := *e
	truncated.Request, truncated.Answer = e.Request[:min(len(e.Request), 2048)], e.Answer[:min(len(e.Answer), 2048)]
	line := append(must(json.Marshal(truncated)), '\n')
	reportMutex.Lock()
	defer reportMutex.Unlock()
	counters["requests"]++
	_, _ = recordWriter.Write(line)
}

func decodeAnswer[T any](e *exchange) *T {
	if e.Status != 200 {
		return nil
	}
	value := new(T)
	if err := json.Unmarshal([]byte(e.Answer), value); err != nil {
		reportViolation("undecodable response", e, "%v", err)
		return nil
	}
	return value
}

func drawPercent(percent int) bool { return rand.IntN(100) < percent }

func pickRandom[T any](values []T) T { return values[rand.IntN(len(values))] }

func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

func validateFlags() error {
	if *directory == "" || *release == "" {
		return errors.New("-directory and -release are required")
	}
	for _, name := range listFaultKinds() {
		if _, isKnown := faultKinds[name]; !isKnown && name != "none" {
			return fmt.Errorf("-faults has %q, expected any of %v", name, slices.Sorted(maps.Keys(faultKinds)))
		}
	}
	return nil
}

// startLoops repeats step in count goroutines until the load ends.
func startLoops(workers *sync.WaitGroup, count int, step func()) {
	for range count {
		workers.Go(func() {
			for !isStopping.Load() {
				step()
			}
		})
	}
}

func main() {
	flag.Parse()
	must(0, validateFlags())
	*directory = must(filepath.Abs(*directory))
	must(0, os.Mkdir(*directory, 0o700))
	compressor := must(gzip.NewWriterLevel(must(os.Create(filepath.Join(*directory, "record.jsonl.gz"))), gzip.BestSpeed))
	recordWriter, violationsFile = compressor, must(os.Create(filepath.Join(*directory, "violations.jsonl")))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	startCluster()

	initializeMembers()
	go followChain()
	for node := range instanceCount {
		go followVoteStream(node)
		go sampleStatus(node)
	}
	startObserver()
	go monitorDeadlines()
	go func() {
		for {
			confirmIntactNode()
		}
	}()
	var workers sync.WaitGroup
	startLoops(&workers, *writerCount, submitTransfers)
	startLoops(&workers, *writerCount, submitOpenPayments)
	startLoops(&workers, *readerCount, sendRandomRead)
	startLoops(&workers, 3, followEntryStream)
	startLoops(&workers, 2, submitRandomOperation)
	startLoops(&workers, 1, runRandomProposal)
	startLoops(&workers, 1, injectFault)
	startLoops(&workers, 2, probeRestartedNode)
	startLoops(&workers, 1, submitInvalidEvidence)
	if *hubCount > 0 {
		workers.Go(runHubs)
	}
	for validator := types.NodeID(firstOffender); isOffender(validator); validator++ {
		workers.Go(func() { runOffense(validator) })
	}
	select {
	case <-time.After(*duration):
	case <-signals:
	}
	isStopping.Store(true)
	workers.Wait()
	checkUpgrade()
	checkFinalState()
	stopCluster()
	checkLogs()
	reportMutex.Lock()
	compressor.Close()
	os.Exit(printSummary())
}

// printSummary returns the exit code: 0 without violations, 3 if all are missed deadlines, and otherwise 1.
func printSummary() (exitCode int) {
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Printf("%s=%d; ", name, counters[name])
	}
	fmt.Printf("\nheight=%d violations=%v\n", tipHeight.Load(), violations)
	for rule := range violations {
		if exitCode = 3; !strings.HasPrefix(rule, "deadline: ") {
			return 1
		}
	}
	return exitCode
}
