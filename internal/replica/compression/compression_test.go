package compression

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/uuidtext"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newTestDictionary(memberCount int) (*testnet.Network, *Dictionary) {
	network := testnet.New(testnet.Config{MemberCount: memberCount})
	return network, NewDictionary(testnet.Must(ledger.New(network.Genesis, network.Scheme)).Registry().Members)
}

func formatSequentialID(index int) string { return fmt.Sprint("payment-", 1_000_000+index) }

func formatUUID(index int) string {
	digest := sha256.Sum256([]byte(formatSequentialID(index)))
	return string(uuidtext.Append(nil, (*[uuidBytes]byte)(digest[:]), 0))
}

func signSingleTransfers(network *testnet.Network, count int, formatID func(int) string) (transactions []byte) {
	random, memberCount := rand.New(rand.NewPCG(1, 2)), len(network.MemberKeys)
	for index := range count {
		sender := random.IntN(memberCount)
		transactions = append(transactions, network.SignTransfers(sender, uint64(index/100), types.Transfer{
			ID: formatID(index), Amount: 1 + random.Uint64N(10_000),
			From: testnet.NewAccount(sender, random.Uint32N(15_000)), To: testnet.NewAccount(random.IntN(memberCount), random.Uint32N(15_000)),
		})...)
	}
	return transactions
}

// signEveryForm returns transactions with each field that a frame encodes, and each reason for a literal.
func signEveryForm(network *testnet.Network) [][]byte {
	from, to := testnet.NewAccount(0, math.MaxUint32), testnet.NewAccount(1, 7)
	transfers := []types.Transfer{
		{ID: "aa", From: from, To: to, Amount: math.MaxInt64, Memo: "Invoice 17, January"},
		{ID: "aaa", From: from, To: to, Amount: 1, Memo: "Invoice 1177, January"},
		{ID: "a", From: from, To: to, Amount: 1, Details: types.Ciphertext(bytes.Repeat([]byte{7}, 300))},
		{ID: "b", From: from, To: types.Account{Member: "unknown"}, Amount: 1, Memo: "Invoice"},
	}
	atomic := types.Transaction{Member: from.Member, Expiry: network.ComputeExpiry(1), IsAtomic: true, Transfers: transfers[:2]}
	const uuid = "eb6305c9-1f7f-49de-aed0-16487c27b42d"
	referenced := slices.Clone(transfers[:3])
	referenced[0].ID, referenced[0].SecondaryIDs = uuid, types.SecondaryIDs{"#digest", "0" + uuid[1:]}
	referenced[1].ID, referenced[2].SecondaryIDs[0] = strings.ToUpper(uuid), uuid[:35]+"g"
	legacy := types.Transaction{Member: from.Member, Expiry: atomic.Expiry, UsesLegacyFormat: true}
	legacy.Transfers = []types.Transfer{referenced[0].WithoutDetails(), transfers[2]}
	hold, queued, reason := referenced[0], transfers[2], types.ReasonCode{'A', 'C'}
	hold.Kind, hold.Deadline = types.ItemHold, 1
	queued.Kind, queued.Terms = types.ItemQueued, types.Terms{Deadline: types.NewDeadline(atomic.Expiry) + 7, Priority: 255}
	return [][]byte{
		network.SignTransfers(0, 3, hold, queued, types.NewAccept(from.Member, to.Member, uuid, 1), transfers[1],
			types.NewReject(from.Member, to.Member, "b", reason, 1), types.NewCancel(from.Member, uuid, 2), types.NewRecall(hold, reason, 1)),
		network.SignTransfers(0, 3, referenced...),
		network.SignTransaction(network.MemberKeys[0], legacy),
		network.SignTransfers(0, 9, transfers[0]),
		network.SignTransfers(0, 2, transfers[:3]...),
		network.SignTransfers(0, 5, transfers...),
		network.SignTransaction(network.MemberKeys[0], atomic),
		network.SignTransaction(network.MemberKeys[1], atomic),
		network.SignOperation(0, 1, network.NewRegistration("registration", 1000)),
		[]byte("malformed"),
	}
}

func checkRoundTrip(t testing.TB, dictionary *Dictionary, transactions []byte) (frame []byte) {
	t.Helper()
	frame = dictionary.AppendFrame(nil, transactions)
	if actual, err := dictionary.DecompressFrame(frame); err != nil || !bytes.Equal(actual, transactions) {
		t.Fatalf("decompressed %x with error %v, expected %x", actual, err, transactions)
	}
	return frame
}

func TestSingleTransferTakesLittleMoreThanItsSignature(t *testing.T) {
	const transferCount, maxTransferBytes = 400, 85
	network, dictionary := newTestDictionary(200)
	if frame := checkRoundTrip(t, dictionary, signSingleTransfers(network, transferCount, formatSequentialID)); len(frame) > transferCount*maxTransferBytes {
		t.Errorf("frame has %d bytes, expected at most %d", len(frame), transferCount*maxTransferBytes)
	}
}

func TestItemKindsTakeNoBytesAndUUIDsTakeSeventeen(t *testing.T) {
	const transferCount = 400
	network, dictionary := newTestDictionary(200)
	measureFrame := func(version types.ProtocolVersion, formatID func(int) string) int {
		network.Genesis.Version = uint32(version)
		return len(checkRoundTrip(t, dictionary, signSingleTransfers(network, transferCount, formatID)))
	}
	if actual, expected := measureFrame(5, formatSequentialID), measureFrame(4, formatSequentialID); actual != expected {
		t.Errorf("frame has %d bytes with item kinds, expected %d as without", actual, expected)
	}
	// A repeated ID takes three bytes. Releases of version 4 cannot decode a packed UUID.
	baseBytes := measureFrame(5, func(int) string { return "x" }) - 3*transferCount
	if actual := (measureFrame(5, formatUUID) - baseBytes) / transferCount; actual != 1+uuidBytes {
		t.Errorf("a UUID takes %d bytes, expected %d", actual, 1+uuidBytes)
	}
	if actual := (measureFrame(4, formatUUID) - baseBytes) / transferCount; actual < uuidTextBytes {
		t.Errorf("a UUID takes %d bytes in a legacy format, expected at least %d", actual, uuidTextBytes)
	}
}

// signAccepts returns one transaction that accepts count holds with UUIDs.
func signAccepts(network *testnet.Network, count, attemptNumber int) []byte {
	accepts := make([]types.Transfer, count)
	for index := range accepts {
		accepts[index] = types.NewAccept(testnet.FormatMemberName(0), testnet.FormatMemberName(1+index%3), formatUUID(index), attemptNumber)
	}
	return network.SignTransfers(0, 1, accepts...)
}

func TestDerivedIDOfAResolutionTakesNoBytes(t *testing.T) {
	// The kind, four integers and a packed UUID.
	const acceptCount, expectedBytes = 400, 5 + 1 + uuidBytes
	network, dictionary := newTestDictionary(4)
	if actual := len(checkRoundTrip(t, dictionary, signAccepts(network, acceptCount, 1))) / acceptCount; actual != expectedBytes {
		t.Errorf("an accept takes %d bytes, expected %d", actual, expectedBytes)
	}
	checkRoundTrip(t, dictionary, signAccepts(network, acceptCount, 10))
}

func BenchmarkFrameWithAccepts(b *testing.B) {
	const acceptCount = 200
	network, dictionary := newTestDictionary(4)
	transactions := signAccepts(network, acceptCount, 1)
	frame := dictionary.AppendFrame(nil, transactions)
	for b.Loop() {
		testnet.Must(dictionary.DecompressFrame(frame))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*acceptCount), "ns/accept")
	b.ReportMetric(float64(len(frame))/acceptCount, "bytes/accept")
}

func TestTruncatedExtendedAndOversizedFramesAreInvalid(t *testing.T) {
	network, dictionary := newTestDictionary(4)
	checkRoundTrip(t, dictionary, make([]byte, MaxBytes))
	frame := checkRoundTrip(t, dictionary, slices.Concat(signEveryForm(network)...))
	invalidFrames := [][]byte{dictionary.AppendFrame(nil, make([]byte, MaxBytes+1)), append(slices.Clip(frame), literalTag, 0)}
	for length := range frame {
		invalidFrames = append(invalidFrames, frame[:length])
	}
	for _, invalid := range invalidFrames {
		if _, err := dictionary.DecompressFrame(invalid); err == nil {
			t.Errorf("invalid frame of %d bytes was accepted", len(invalid))
		}
	}
}

// FuzzFrame treats its input as transactions, and as a frame from a faulty peer.
func FuzzFrame(f *testing.F) {
	network, dictionary := newTestDictionary(4)
	forms := signEveryForm(network)
	for _, first := range forms {
		for _, second := range forms {
			transactions := slices.Concat(first, second, first)
			f.Add(transactions)
			f.Add(dictionary.AppendFrame(nil, transactions))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		checkRoundTrip(t, dictionary, input[:min(len(input), MaxBytes)])
		if output, _ := dictionary.DecompressFrame(input); len(output) > MaxBytes {
			t.Errorf("decompressed %d bytes, the limit is %d", len(output), MaxBytes)
		}
	})
}

func BenchmarkFrame(b *testing.B) { benchmarkFrame(b, formatSequentialID) }

func BenchmarkFrameWithUUIDs(b *testing.B) { benchmarkFrame(b, formatUUID) }

func benchmarkFrame(b *testing.B, formatID func(int) string) {
	const transferCount = 400
	network, dictionary := newTestDictionary(640)
	transactions := signSingleTransfers(network, transferCount, formatID)
	frame := checkRoundTrip(b, dictionary, transactions)
	for name, run := range map[string]func(){
		"compress":   func() { dictionary.AppendFrame(frame[:0], transactions) },
		"decompress": func() { testnet.Must(dictionary.DecompressFrame(frame)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
			b.ReportMetric(float64(len(frame))/transferCount, "bytes/transfer")
		})
	}
}
