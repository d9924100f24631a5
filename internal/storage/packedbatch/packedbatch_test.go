package packedbatch

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

type generator struct {
	*rand.Rand
	hasExtendedKinds bool
}

func (g generator) drawID() string {
	uuid := testnet.DrawUUID(g.Rand)
	digits := strings.ReplaceAll(uuid, "-", "")
	forms := []string{
		uuid, strings.ToUpper(uuid), digits, strings.ToUpper(digits), "uetr:" + uuid, "0" + digits, uuid + "x", uuid[1:],
		"Aa" + uuid[2:], "Aa" + digits[2:], "g" + uuid[1:], fmt.Sprint(g.Uint64()), fmt.Sprintf("%032d", g.Uint64()),
	}
	return forms[g.IntN(len(forms))]
}

func (g generator) drawAccount() types.Account {
	numbers := []uint32{0, 1, 70_000, math.MaxUint32}
	return types.Account{Member: fmt.Sprint("member", g.IntN(3)), Number: numbers[g.IntN(len(numbers))]}
}

// drawTransaction returns any format, with any optional part.
func (g generator) drawTransaction() []byte {
	sender := g.drawAccount()
	transaction := types.Transaction{Member: sender.Member, Expiry: time.UnixMilli(1 + g.Int64N(1<<41))}
	transaction.Key[g.IntN(2)], transaction.Signature[g.IntN(64)] = 1, 1
	if g.IntN(4) == 0 {
		transaction.Approvals = types.NewSingleKeyApprovals(types.PublicKey{byte(g.Uint32())}, time.UnixMilli(1))
		transaction.Approvals.AddSignature(types.HolderSignature{Holder: transaction.Approvals.Holders[0]})
	}
	if g.IntN(8) == 0 {
		transaction.Operation = &types.Operation{ID: g.drawID(), Kind: types.OperationDeposit, Amount: 1}
		return testnet.Must(transaction.Encode())
	}
	transaction.IsAtomic, transaction.UsesLegacyFormat = g.IntN(2) == 0, g.IntN(2) == 0
	for range 1 + g.IntN(3)*g.IntN(20) {
		transfer := types.Transfer{ID: g.drawID(), From: sender, To: g.drawAccount(), Amount: 1 + g.Uint64N(1<<g.IntN(60))}
		transfer.Memo = strings.Repeat("m", g.IntN(2)*g.IntN(100))
		if g.IntN(20) == 0 {
			transfer.Details = types.Ciphertext(strings.Repeat("d", 100+g.IntN(3000)))
		}
		for index := 0; index < g.IntN(3) && !transaction.UsesLegacyFormat; index++ {
			transfer.SecondaryIDs[index] = g.drawID()
		}
		if g.hasExtendedKinds && !transaction.IsAtomic && !transaction.UsesLegacyFormat {
			transfer = g.drawKind(transfer, transaction.Expiry)
		}
		transaction.Transfers = append(transaction.Transfers, transfer)
	}
	return testnet.Must(transaction.Encode())
}

// drawKind returns transfer as an item of any kind that has its fields.
func (g generator) drawKind(transfer types.Transfer, expiry time.Time) types.Transfer {
	reason, deadline := types.ReasonCode{'A', 'C', '0', '4'}, 1+types.Deadline(g.Int64N(expiry.UnixMilli()+9))
	hold, queued := transfer, transfer
	hold.Kind, hold.Deadline = types.ItemHold, deadline
	queued.Kind, queued.Terms = types.ItemQueued, types.Terms{Deadline: deadline, Priority: uint8(g.Uint32())}
	from, to := transfer.From.Member, transfer.To.Member
	item := []types.Transfer{
		transfer, hold, queued, types.NewAccept(from, to, transfer.ID, 1), types.NewReject(from, to, transfer.ID, reason, 1),
		types.NewCancel(from, transfer.ID, 1), types.NewRecall(transfer, reason, 1),
	}[g.IntN(7)]
	item.Details = transfer.Details
	return item
}

func (g generator) drawBatch() (batch []byte) {
	for range 1 + g.IntN(30) {
		batch = append(batch, g.drawTransaction()...)
	}
	return batch
}

func (g generator) drawFilter() *Filter {
	filter := &Filter{FirstIndex: g.IntN(2) * g.IntN(50)}
	filter.EndIndex = g.IntN(2) * (filter.FirstIndex + 1 + g.IntN(50))
	switch account := g.drawAccount(); g.IntN(6) {
	case 0:
		filter.Accounts = types.SelectAccount(account)
	case 1:
		filter.Accounts = types.SelectMember(account.Member)
	case 2:
		filter.Sender = account.Member
	case 3:
		filter.Accounts = types.SelectMember("absent")
	}
	return filter
}

func loadDirectory(t testing.TB, encoder *Encoder, packed *Packed) *Directory {
	dictionary, directory := new(Dictionary), new(Directory)
	if err := errors.Join(dictionary.Load(encoder.EncodeDictionary()), directory.Load(packed.Directory, dictionary)); err != nil {
		t.Fatal(err)
	}
	return directory
}

func checkRoundTrip(t *testing.T, encoder *Encoder, batch []byte, packed *Packed, filters ...*Filter) {
	directory := loadDirectory(t, encoder, packed)
	if unpacked, err := directory.Unpack(packed.Payload); err != nil || !bytes.Equal(unpacked, batch) {
		t.Fatalf("unpacked %d bytes with error %v, expected the %d of the batch", len(unpacked), err, len(batch))
	}
	var reader ItemReader
	for _, filter := range filters {
		items, err := reader.ReadItems(nil, directory, bytes.NewReader(packed.Payload), filter)
		if expected := filter.SelectItems(nil, batch); err != nil || !reflect.DeepEqual(items, expected) {
			t.Fatalf("filter %+v has %d items with error %v, expected those %d of the batch", filter, len(items), err, len(expected))
		}
	}
}

func TestPackedBatchesKeepEveryByteAndItem(t *testing.T) {
	for seed := range uint64(200) {
		g, encoder := generator{rand.New(rand.NewPCG(seed, 0)), seed%2 == 1}, new(Encoder)
		batches := [][]byte{g.drawBatch(), g.drawBatch()}
		for index, packed := range []*Packed{encoder.Pack(batches[0]), encoder.Pack(batches[1])} {
			checkRoundTrip(t, encoder, batches[index], packed, g.drawFilter(), g.drawFilter(), g.drawFilter(), g.drawFilter())
			packed.Release()
		}
	}
}

func TestPackedBatchHasGoldenBytes(t *testing.T) {
	for hasExtendedKinds, expectedHash := range map[bool]string{false: "3502461ea68b86b2", true: "e797af3edd40cb50"} {
		var encoder Encoder
		packed := encoder.Pack(slices.Concat(generator{rand.New(rand.NewPCG(1, 0)), hasExtendedKinds}.drawBatch(), buildPlainBatch(30)))
		hash := sha256.Sum256(slices.Concat(packed.Directory, packed.Payload, encoder.EncodeDictionary()))
		if actual := hex.EncodeToString(hash[:8]); actual != expectedHash {
			t.Fatalf("the packed batch has hash %s, expected %s: stored batches need a new record type", actual, expectedHash)
		}
	}
}

// buildPlainBatch has one transfer per transaction, among 640 members and 10 million accounts by Zipf's law.
func buildPlainBatch(transferCount int) (batch []byte) {
	random := rand.New(rand.NewPCG(1, 0))
	drawAccount := func() types.Account {
		rank := random.Uint32N(1 << (1 + random.IntN(23)))
		return types.Account{Member: fmt.Sprint("member", rank%640), Number: rank / 640}
	}
	for range transferCount {
		transfer := types.Transfer{ID: testnet.DrawUUID(random), From: drawAccount(), To: drawAccount()}
		transfer.Amount = 1 + random.Uint64N(100_000)
		transaction := types.Transaction{
			Member: transfer.From.Member, Expiry: time.UnixMilli(1e12 + random.Int64N(2000)), Transfers: []types.Transfer{transfer},
		}
		batch = append(batch, testnet.Must(transaction.Encode())...)
	}
	return batch
}

// countingReader counts the bytes that are read.
type countingReader struct {
	*bytes.Reader
	readBytes int
}

func (r *countingReader) ReadAt(data []byte, offset int64) (int, error) {
	r.readBytes += len(data)
	return r.Reader.ReadAt(data, offset)
}

func TestPlainTransferTakes94BytesAndIsReadAlone(t *testing.T) {
	const transferCount = 400
	var encoder Encoder
	packed := encoder.Pack(buildPlainBatch(transferCount))
	if sizeBytes := len(packed.Directory) + len(packed.Payload); sizeBytes > 94*transferCount {
		t.Errorf("%d transfers take %d bytes, expected at most 94 each", transferCount, sizeBytes)
	}
	payload, filter := &countingReader{Reader: bytes.NewReader(packed.Payload)}, &Filter{FirstIndex: 200, EndIndex: 201}
	items, err := new(ItemReader).ReadItems(nil, loadDirectory(t, &encoder, packed), payload, filter)
	if err != nil || len(items) != 1 || payload.readBytes > 2*pageBytes {
		t.Errorf("%d items took %d bytes with error %v, expected 1 and two pages", len(items), payload.readBytes, err)
	}
}

func TestEveryChangedByteOfThePayloadIsDetected(t *testing.T) {
	var encoder Encoder
	packed := encoder.Pack(buildPlainBatch(30))
	directory := loadDirectory(t, &encoder, packed)
	for offset := range packed.Payload {
		changed := slices.Clone(packed.Payload)
		changed[offset]++
		for _, payload := range [][]byte{changed, packed.Payload[:offset]} {
			if _, err := new(ItemReader).ReadItems(nil, directory, bytes.NewReader(payload), new(Filter)); err == nil {
				t.Fatalf("a change or an end at offset %d was not detected", offset)
			}
		}
	}
}

// FuzzPack requires that whatever is packed is restored, and that no stored bytes cause a panic.
func FuzzPack(f *testing.F) {
	for seed := range uint64(8) {
		transaction := generator{rand.New(rand.NewPCG(seed, 1)), true}.drawTransaction()
		f.Add(transaction, uint16(seed*7), byte(seed*37))
		f.Add(transaction[:len(transaction)-1], uint16(0), byte(0))
	}
	f.Fuzz(func(t *testing.T, batch []byte, offset uint16, value byte) {
		var encoder Encoder
		packed := encoder.Pack(batch)
		if packed == nil {
			return
		}
		checkRoundTrip(t, &encoder, batch, packed, new(Filter), &Filter{FirstIndex: 1})
		encodedDictionary := encoder.EncodeDictionary()
		part := [][]byte{encodedDictionary, packed.Directory, packed.Payload}[offset%3]
		part[int(offset/3)%len(part)] = value
		dictionary, directory := new(Dictionary), new(Directory)
		if dictionary.Load(encodedDictionary) == nil && directory.Load(packed.Directory, dictionary) == nil {
			_, _ = directory.Unpack(packed.Payload)
			for _, filter := range []*Filter{{FirstIndex: 1}, {Accounts: types.SelectMember("member0")}} {
				_, _ = new(ItemReader).ReadItems(nil, directory, bytes.NewReader(packed.Payload), filter)
			}
		}
	})
}

func BenchmarkPlainBatch(b *testing.B) {
	const transferCount = 400
	batch, encoder, reader := buildPlainBatch(transferCount), new(Encoder), new(ItemReader)
	packed := encoder.Pack(batch)
	directory := loadDirectory(b, encoder, packed)
	filter := &Filter{Accounts: types.SelectAccount(types.Account{Member: "member33"})}
	for name, run := range map[string]func(){
		"pack":    func() { encoder.Pack(batch).Release() },
		"unpack":  func() { testnet.Must(directory.Unpack(packed.Payload)) },
		"account": func() { testnet.Must(reader.ReadItems(nil, directory, bytes.NewReader(packed.Payload), filter)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*transferCount), "ns/transfer")
		})
	}
}
