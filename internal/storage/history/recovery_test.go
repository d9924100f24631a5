package history

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// checkRepair repeats queries until all succeed. In the meantime, each must fail
// with ErrUnavailable or give a correct answer.
func (m *model) checkRepair(t *testing.T, x *Index) {
	t.Helper()
	waitUntil(t, "the index is repaired", func() bool {
		positions, coverage, err := x.FindOutcomes(t.Context(), m.ids)
		if err == nil {
			m.checkPositions(t, positions, coverage)
		}
		errs := []error{err}
		for _, account := range []*types.Account{nil, &testAccounts[0], &testAccounts[3]} {
			entries, err := collectEntries(scanAccount(x, account, Position{}, math.MaxUint64))
			expected := m.listEntries(account)
			if err != nil {
				expected = expected[:len(entries)]
			}
			if errs = append(errs, err); !slices.Equal(entries, expected) {
				t.Fatalf("scan of %v returned %d entries that do not match the blocks (error %v)", account, len(entries), err)
			}
		}
		for _, err := range errs {
			if err != nil {
				requireError(t, err, ErrUnavailable)
			}
		}
		return errors.Join(errs...) == nil && coverage.IsComplete()
	})
}

func TestCrashBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var crashed []*vfs.MemFS
	source := buildIndexFiles(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashed = append(crashed, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})), 20)
	expected := buildModel(source.chain)
	for _, fs := range crashed {
		x := openIndex(t, fs, source, Options{})
		expected.checkContent(t, x)
		requireNoError(t, x.Close())
	}
}

// rewriteFile replaces a file's content, or removes the file if change returns nil.
func rewriteFile(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	file, err := fs.Open(path)
	requireNoError(t, err)
	data, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close(), fs.Remove(path)))
	if data = change(data); data != nil {
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(data)
		requireNoError(t, errors.Join(err, file.Close()))
	}
}

func TestDamagedFilesAreRebuilt(t *testing.T) {
	t.Parallel()
	intact := vfs.NewCrashableMem()
	source := buildIndexFiles(t, intact, 26)
	expected := buildModel(source.chain)
	names, err := intact.List(testDirectory)
	requireNoError(t, err)
	for damage, change := range map[string]func([]byte) []byte{
		"removed":   func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
		"first bit": func(data []byte) []byte { data[0] ^= 1; return data },
		"later bit": func(data []byte) []byte { data[len(data)*3/4] ^= 1; return data },
		"pages swapped": func(data []byte) []byte {
			half := len(data) / 1024 * 512
			return slices.Concat(data[half:], data[:half])
		},
	} {
		t.Run(damage, func(t *testing.T) {
			for _, name := range names {
				fs := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
				rewriteFile(t, fs, fs.PathJoin(testDirectory, name), change)
				expected.checkRepair(t, openIndex(t, fs, source, Options{}))
			}
		})
	}
}

func TestMergeRebuildsDamagedInput(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	source := buildIndexFiles(t, fs, 26)
	x := openIndex(t, fs, source, Options{})
	path := fs.PathJoin(testDirectory, formatTableName(x.manifest.runs[familyIDs][0].fileID))
	rewriteFile(t, fs, path, func(data []byte) []byte { return data[:len(data)/4] })
	source.update(func() { source.chain = generateChain(t, 1, 120) })
	source.publishThrough(x, 120)
	waitUntil(t, "a merge finds the damage", func() bool { _, err := fs.Stat(path); return err != nil })
	buildModel(source.chain).checkContent(t, x)
}

func TestIndexFollowsReplacedStore(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 9} {
		for _, tipHeight := range []uint64{0, 14, 30, 45} {
			t.Run(fmt.Sprintf("seed %d tip %d", seed, tipHeight), func(t *testing.T) {
				fs := vfs.NewMem()
				previous := buildModel(buildIndexFiles(t, fs, 30).chain)
				source := &fakeStore{chain: generateChain(t, seed, 50), tipHeight: tipHeight}
				x := openIndex(t, fs, source, Options{})
				for _, height := range []uint64{tipHeight + 1, 50} {
					source.publishThrough(x, height)
					expected := buildModel(source.chain[:height])
					expected.ids = append(expected.ids, previous.ids...)
					expected.checkContent(t, x)
				}
			})
		}
	}
}

func TestFailedWritesAreRetried(t *testing.T) {
	t.Parallel()
	var remainingFailures atomic.Int64
	remainingFailures.Store(12)
	var writeCount atomic.Int64
	fs := vfs.NewMem()
	source := buildIndexFiles(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpRename
		if isWrite && writeCount.Add(1)%7 == 0 && remainingFailures.Add(-1) >= 0 {
			return errorfs.ErrInjected
		}
		return nil
	})), 50)
	if remaining := remainingFailures.Load(); remaining > 0 {
		t.Fatalf("%d failures were not injected", remaining)
	}
	buildModel(source.chain).checkContent(t, openIndex(t, fs, source, Options{}))
}

// checkRoundTrip checks that data is rejected or is the encoding of its value.
func checkRoundTrip(t *testing.T, data []byte, value codec.Value) {
	if codec.Decode(data, value) == nil && !slices.Equal(codec.Encode(value), data) {
		t.Fatalf("%T does not encode to the %d bytes that it was decoded from", value, len(data))
	}
}

func FuzzDecodeManifestAndLayout(f *testing.F) {
	fs := vfs.NewMem()
	x := openIndex(f, fs, buildIndexFiles(f, fs, 10), Options{})
	layout, err := x.readLayout(4)
	requireNoError(f, err)
	f.Add(codec.Encode(layout))
	f.Add(codec.Encode(&itemGroup{outcomes: []byte{0, 1}, subtreeRoots: [][32]byte{{1}}}))
	f.Add(codec.Encode(testnet.Must(readManifest(x.fs, x.directory, x.genesis.Hash(), x.options.Logger))))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, new(manifest))
		checkRoundTrip(t, data, new(blockLayout))
		checkRoundTrip(t, data, new(itemGroup))
	})
}
