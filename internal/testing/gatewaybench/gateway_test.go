package gatewaybench

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/softhsm"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var (
	marrowPath   = flag.String("marrow", "marrow", "the program to measure")
	gatewayCPUs  = flag.String("gateway-cpus", "0,1", "the CPUs of the payer's gateway, as for taskset")
	paymentRate  = flag.Int("rate", 5000, "messages per second")
	loadDuration = flag.Duration("duration", 20*time.Second, "the measured time, which follows a warm-up")
	usesToken    = flag.Bool("softhsm", false, "sign with a key in SoftHSM")
	usesHTTP1    = flag.Bool("http1", false, "use one connection per waiting message")
	basePort     = flag.Int("base-port", 0, "the first of 16 ports (default any free ones)")
	isInstant    = flag.Bool("instant", false, "send instant payments to one payee, which accepts them, and wait for the final statuses")
	readsInbox   = flag.Bool("inbox", false, "also read the inbox of the busiest payee, through a second gateway")
)

const (
	warmUpDuration = 4 * time.Second
	// controlRate is that of the transfers that another member sends straight to the gateway's node, in the same blocks.
	controlRate      = 250
	memberCount      = 16
	connectionCount  = 4
	controlMember    = 1
	firstPayeeMember = 2
)

func TestMain(m *testing.M) {
	defer softhsm.RemoveFiles()
	m.Run()
}

type testBed struct {
	*testing.B
	*devnet.Network
	nodeURLs   []string
	transports []*http.Transport
}

func (t *testBed) requireNoError(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startTestBed(b *testing.B) *testBed {
	spec := testnet.Must(devnet.Spec{Stakes: []string{"1", "1", "1", "1"}, MemberCount: memberCount}.Complete())
	if spec.BasePort = *basePort; *basePort == 0 {
		spec.BasePort = testnet.Must(devnet.FindBasePort(2 * spec.CountPorts()))
	}
	t := &testBed{B: b, Network: testnet.Must(devnet.Create(b.TempDir(), spec))}
	b.Setenv("XDG_STATE_HOME", t.Directory)
	for index, node := range t.Nodes {
		b.Cleanup(testnet.Must(t.StartNode(index, *marrowPath, "node")).Stop)
		t.nodeURLs = append(t.nodeURLs, node.API)
	}
	for _, nodeClient := range testnet.Must(t.NewClients()) {
		t.requireNoError(devnet.WaitUntil(b.Context(), func() error {
			_, err := devnet.CheckReady(b.Context(), nodeClient)
			return err
		}))
	}
	certificates, authority := &home.Home{Directory: t.Directory}, testnet.Must(home.NewAuthority())
	certificates.Config.UseSecureAPI()
	t.requireNoError(certificates.SecureAPI(authority, home.NewToken()))
	t.requireNoError(os.WriteFile(t.ResolvePath(home.AuthorityFile), authority.EncodeCertificate(), 0o600))
	for range connectionCount {
		config := &tls.Config{RootCAs: testnet.Must(home.ReadAuthorities(t.ResolvePath(home.AuthorityFile)))}
		t.transports = append(t.transports, &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: !*usesHTTP1, MaxIdleConnsPerHost: 1 << 15})
	}
	return t
}

// addTokenKey makes a new key in SoftHSM a payment key of the payer.
func (t *testBed) addTokenKey() (uri string) {
	uri = softhsm.NewToken(t).GenerateKey("payments", pkcs11.CurveEd25519)
	output, err := exec.Command(*marrowPath, "member", "keys", "--add-payment-key", uri, "--key", t.ResolvePath(t.Members[0].Key),
		"--genesis", t.ResolvePath(t.GenesisFile), "--node", t.nodeURLs[0]).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return uri
}

type gatewayProcess struct {
	*process.Process
	*testBed
	url, token string
}

// startGateway runs the gateway of memberIndex on cpus, or on those of this process.
func (t *testBed) startGateway(memberIndex int, key, cpus string) *gatewayProcess {
	address := fmt.Sprint("127.0.0.1:", t.Spec.BasePort+t.Spec.CountPorts()+memberIndex)
	directoryPath, directory := t.ResolvePath("directory.csv"), "identifier,account,bank\n"
	for index, member := range t.Members {
		directory += fmt.Sprintf("%s,%s/1,\n", formatBIC(index), member.Name)
	}
	t.requireNoError(os.WriteFile(directoryPath, []byte(directory), 0o600))
	arguments := []string{
		*marrowPath, "gateway", "--listen", address, "--key", key, "--directory", directoryPath, "--genesis", t.ResolvePath(t.GenesisFile),
		"--node", strings.Join(t.nodeURLs, ","), "--client-token-file", t.ResolvePath(home.TokenFile),
		"--tls-certificate", t.ResolvePath(home.TLSCertificateFile), "--tls-key", t.ResolvePath(home.TLSKeyFile),
	}
	if cpus != "" {
		arguments = append([]string{"taskset", "-c", cpus}, arguments...)
	}
	child := testnet.Must(process.Start(t.ResolvePath(devnet.LogDirectory, fmt.Sprint("gateway", memberIndex)), nil, arguments...))
	t.Cleanup(child.Stop)
	g := &gatewayProcess{Process: child, testBed: t, url: "https://" + address, token: testnet.Must(home.ReadToken(t.ResolvePath(home.TokenFile)))}
	for index := range t.transports {
		t.requireNoError(devnet.WaitUntil(t.Context(), func() error {
			if !child.IsRunning() {
				t.Fatal(child.DescribeExit())
			}
			_, err := g.sendRequest(t.Context(), index, http.MethodGet, "/readyz", "")
			return err
		}))
	}
	return g
}

func (g *gatewayProcess) sendRequest(ctx context.Context, number int, method, path, body string) (string, error) {
	request := testnet.Must(http.NewRequestWithContext(ctx, method, g.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := g.transports[number%connectionCount].RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("HTTP status %d: %.500s", response.StatusCode, answer)
	}
	return string(answer), err
}

func formatBIC(memberIndex int) string { return fmt.Sprintf("BAN%cDEFFXXX", 'A'+memberIndex) }

// newMessageSource returns SEPA payments with the fields of the sample, for payees of very different frequencies.
func newMessageSource() func(number int) (message, uetr string, payeeIndex int) {
	sample := string(testnet.Must(os.ReadFile(filepath.FromSlash("../../payment/iso20022/testdata/instant-payment.xml"))))
	if !*isInstant {
		sample = strings.Replace(sample, "<Cd>INST</Cd>", "<Cd>CORE</Cd>", 1)
	}
	template := strings.NewReplacer("2027-01-08T09:30:00.123+01:00", "%[5]s", "2027-01-08", "2026-01-08", "ACMEDEFFXXX", formatBIC(0), "1250.50", "%[1]s",
		"000017", "%[2]d", "-17<", "-%[2]d<", "2027-0042", "%[2]d", "7f3c0a52-9d1e-4b6a-8c21-5e0f4d7a9b13", "%[3]s", "BIRCDEFFXXX", "%[4]s").Replace(sample)
	return func(number int) (string, string, int) {
		uetr, payeeIndex := uuid.NewString(), firstPayeeMember+min(int(rand.ExpFloat64()*2), memberCount-firstPayeeMember-1)
		if *isInstant {
			payeeIndex = firstPayeeMember
		}
		amount, now := types.FormatAmount(1+rand.Uint64N(100_00), 2), time.Now().Format(time.RFC3339Nano)
		return fmt.Sprintf(template, amount, number, uetr, formatBIC(payeeIndex), now), uetr, payeeIndex
	}
}

// runLoad calls send at rate, and returns the sorted times from the scheduled calls after the warm-up to their ends.
func (t *testBed) runLoad(startTime time.Time, rate int, send func(number int) error) []time.Duration {
	interval := time.Second / time.Duration(rate)
	latencies := make([]time.Duration, (warmUpDuration+*loadDuration)/interval)
	var group sync.WaitGroup
	var failure sync.Once
	for number := range latencies {
		scheduledAt := startTime.Add(time.Duration(number) * interval)
		time.Sleep(time.Until(scheduledAt))
		group.Go(func() {
			if err := send(number); err != nil {
				failure.Do(func() { t.Errorf("payment %d: %v", number, err) })
			}
			latencies[number] = time.Since(scheduledAt)
		})
	}
	group.Wait()
	if testing.Verbose() {
		t.logBlocks(startTime, interval, latencies)
	}
	return slices.Sorted(slices.Values(latencies[warmUpDuration/interval:]))
}

// logBlocks tells a late send from a late answer. For each block it logs, in milliseconds, how long before the
// previous slot's end its oldest payment was due, and when after its own end the oldest 1, 50, 200 and all had their answers.
func (t *testBed) logBlocks(startTime time.Time, interval time.Duration, latencies []time.Duration) {
	slot, offset := t.Genesis.SlotDuration(), startTime.Sub(t.Genesis.Time)
	sendsBySlot, answersBySlot := map[time.Duration]time.Duration{}, map[time.Duration][]time.Duration{}
	for number, latency := range latencies {
		sentAt := offset + time.Duration(number)*interval
		slotEnd := (sentAt + latency).Truncate(slot)
		sendsBySlot[slotEnd] = cmp.Or(sendsBySlot[slotEnd], sentAt)
		answersBySlot[slotEnd] = append(answersBySlot[slotEnd], sentAt+latency-slotEnd)
	}
	var line strings.Builder
	for _, slotEnd := range slices.Sorted(maps.Keys(sendsBySlot))[1:] {
		fmt.Fprintf(&line, " %d:", (slotEnd - slot - sendsBySlot[slotEnd]).Milliseconds())
		for _, count := range []int{1, 50, 200, len(latencies)} {
			answers := answersBySlot[slotEnd]
			fmt.Fprintf(&line, "%d,", slices.Max(answers[:min(count, len(answers))]).Milliseconds())
		}
	}
	t.Logf("blocks at %d/s:%s", time.Second/interval, &line)
}

// followInbox reads events until it has getExpectedCount, which is negative while the load runs.
func (g *gatewayProcess) followInbox(getExpectedCount func() int64) (delays []time.Duration) {
	var answers sync.WaitGroup
	defer answers.Wait()
	for cursor := ""; getExpectedCount() < 0 || int64(len(delays)) < getExpectedCount(); {
		answer, err := g.sendRequest(g.Context(), 0, http.MethodGet, "/v1/inbox?format=iso20022&wait=1s&limit=10000&cursor="+cursor, "")
		var page struct {
			Events []struct {
				BlockTime time.Time `json:"block_time"`
				Type      string    `json:"type"`
				Cursor    string    `json:"cursor"`
			} `json:"events"`
			NextCursor string `json:"next_cursor"`
		}
		if err = cmp.Or(err, json.Unmarshal([]byte(answer), &page)); err != nil {
			g.Error(err)
			break
		}
		for _, event := range page.Events {
			if event.Type != "status" {
				delays = append(delays, time.Since(event.BlockTime))
			}
			if number := len(delays); event.Type == "hold" {
				answers.Go(func() { g.acceptHold(number, event.Cursor) })
			}
		}
		cursor = page.NextCursor
	}
	return slices.Sorted(slices.Values(delays))
}

func (g *gatewayProcess) acceptHold(number int, cursor string) {
	messageID, _, _ := strings.Cut(cursor, "~")
	const template = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr><MsgId>%d</MsgId></GrpHdr>
		<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId></OrgnlGrpInf><TxSts>ACCP</TxSts></TxInfAndSts></FIToFIPmtStsRpt></Document>`
	if _, err := g.sendRequest(g.Context(), number, http.MethodPost, "/v1/payments", fmt.Sprintf(template, number, messageID)); err != nil && !g.Failed() {
		g.Error(err)
	}
}

func getQuantileMilliseconds(sorted []time.Duration, fraction float64) float64 {
	return sorted[int(fraction*float64(len(sorted)-1))].Seconds() * 1000
}

// BenchmarkSingleMessages ignores b.N: run it with -benchtime 1x.
func BenchmarkSingleMessages(b *testing.B) {
	// A collection among the generator's waiting requests would count as the gateway's delay.
	const maxGeneratorBytes = 8 << 30
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(maxGeneratorBytes)
	t := startTestBed(b)
	key := t.ResolvePath(t.Members[0].Key)
	if *usesToken {
		key = t.addTokenKey()
	}
	payer, keys := t.startGateway(0, key, *gatewayCPUs), testnet.Must(t.ReadMemberKeys())
	var background sync.WaitGroup
	var inboxCount, expectedInboxCount atomic.Int64
	if expectedInboxCount.Store(-1); *readsInbox || *isInstant {
		payee := t.startGateway(firstPayeeMember, t.ResolvePath(t.Members[firstPayeeMember].Key), "")
		background.Go(func() {
			delays := payee.followInbox(expectedInboxCount.Load)
			b.ReportMetric(getQuantileMilliseconds(delays, 0.99), "inbox-p99-ms")
			b.ReportMetric(testnet.Must(process.ReadUsage(payee.ID())).CPUTime.Seconds()*1e6/float64(len(delays)), "inbox-cpu-µs/event")
		})
	}
	direct := testnet.Must(client.New(client.Config{URLs: t.nodeURLs, Genesis: t.Genesis}))
	startTime, newMessage := time.Now(), newMessageSource()
	var control []time.Duration
	background.Go(func() {
		control = t.runLoad(startTime, controlRate, func(number int) error {
			from, to := types.Account{Member: t.Members[controlMember].Name}, types.Account{Member: t.Members[0].Name}
			outcome, err := direct.ExecuteTransfer(b.Context(), keys[controlMember], types.Transfer{ID: fmt.Sprint(number), From: from, To: to, Amount: 1})
			if err == nil && outcome.Status != types.StatusSettled {
				err = fmt.Errorf("the control transfer is %s", outcome.Status)
			}
			return err
		})
	})
	path := "/v1/payments"
	if *isInstant {
		path += "?wait=final"
	}
	latencies := t.runLoad(startTime, *paymentRate, func(number int) error {
		message, uetr, payeeIndex := newMessage(number)
		if payeeIndex == firstPayeeMember {
			inboxCount.Add(1)
		}
		answer, err := payer.sendRequest(b.Context(), number, http.MethodPost, path, message)
		if err == nil && (!strings.Contains(answer, "<TxSts>ACSC<") || !strings.Contains(answer, uetr)) {
			err = fmt.Errorf("the answer does not confirm %s: %s", uetr, answer)
		}
		return err
	})
	usage := testnet.Must(process.ReadUsage(payer.ID()))
	expectedInboxCount.Store(inboxCount.Load())
	background.Wait()
	b.ReportMetric(0, "ns/op")
	for name, fraction := range map[string]float64{"p50": 0.5, "p99": 0.99} {
		own := getQuantileMilliseconds(latencies, fraction)
		b.ReportMetric(own, name+"-ms")
		b.ReportMetric(own-getQuantileMilliseconds(control, fraction), name+"-added-ms")
	}
	b.ReportMetric(usage.CPUTime.Seconds()*1e6/((warmUpDuration+*loadDuration).Seconds()*float64(*paymentRate)), "cpu-µs/message")
	b.ReportMetric(float64(usage.PeakRSSBytes>>20), "peak-MiB")
}
