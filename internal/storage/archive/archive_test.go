package archive

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// openArchive returns an archive with an empty cache.
func openArchive(fs vfs.FS) *Archive { return New(NewDirectoryBucket(fs, "/"), types.Hash{}) }

func TestNoChangedByteOfABlockGivesWrongContent(t *testing.T) {
	chain, fs := testchain.New(testnet.New(testnet.Config{})), vfs.NewMem()
	block := chain.AppendBlock(chain.SignTransfer(0, 1, "a", 1, 1), chain.SignTransfer(0, 1, "b", 1, 1)).Block
	testnet.Must(0, openArchive(fs).StoreBlock(t.Context(), block))
	checkReads := func(offset int) error {
		read, blockErr := openArchive(fs).ReadBlock(t.Context(), &block.Header)
		batch, batchErr := openArchive(fs).ReadBatch(t.Context(), &block.Header, 2, 1)
		if (blockErr == nil && !bytes.Equal(codec.Encode(read), codec.Encode(block))) || (batchErr == nil && !bytes.Equal(batch, block.Batches[1])) {
			t.Fatalf("a change at offset %d gave wrong content", offset)
		}
		if batchErr != nil && blockErr == nil {
			t.Fatalf("a change at offset %d fails only the read of a batch, so no repair finds it", offset)
		}
		return blockErr
	}
	stored := testnet.Must(fs.UnsafeGetFileDataBuffer(openArchive(fs).prefix + formatBlockName(&block.Header)))
	for offset := range stored {
		stored[offset]++
		if err := checkReads(offset); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a change at offset %d gave error %v, expected %v", offset, err, ErrDamaged)
		}
		stored[offset]--
	}
	clear(stored)
	if err := errors.Join(openArchive(fs).StoreBlock(t.Context(), block), checkReads(0)); err != nil {
		t.Fatalf("storing the block again did not repair it: %v", err)
	}
}

func TestBlobReadsAreVerifiedAtAnyOffset(t *testing.T) {
	const goldenRoot = "3d2bf66c8c0cb84f905535d27a6538bd5c261c7032200bdd9f963e3f973829ec"
	var blob Blob
	for _, sizeBytes := range []int{1, chunkBytes + 1, partBytes, partBytes + chunkBytes + 1} {
		fs, content := vfs.NewMem(), make([]byte, sizeBytes)
		testnet.Must(rand.NewChaCha8([32]byte{}).Read(content))
		writer := openArchive(fs).NewBlobWriter(t.Context())
		testnet.Must(writer.WriteAt(content, 0))
		blob = testnet.Must(writer.Finish())
		tail := make([]byte, min(sizeBytes, 3*chunkBytes))
		_, err := openArchive(fs).NewBlobReader(t.Context(), blob).ReadAt(tail, int64(sizeBytes-len(tail)))
		if err = errors.Join(err, openArchive(fs).CheckBlob(t.Context(), blob)); err != nil || !bytes.HasSuffix(content, tail) {
			t.Fatalf("a blob of %d bytes reads wrong content, or fails with %v", sizeBytes, err)
		}
		root := testnet.Must(fs.UnsafeGetFileDataBuffer(openArchive(fs).prefix + formatPartName(blob.Root)))
		root[len(root)-1]++
		if err := openArchive(fs).CheckBlob(t.Context(), blob); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a damaged blob of %d bytes has error %v, expected %v", sizeBytes, err, ErrDamaged)
		}
	}
	if blob.Root.String() != goldenRoot {
		t.Fatalf("root has hash %v, expected %s", blob.Root, goldenRoot)
	}
}

func TestMissingDirectoryIsUnreachableAndIsNotCreated(t *testing.T) {
	fs := vfs.NewMem()
	err := New(NewDirectoryBucket(fs, "/unmounted"), types.Hash{}).storeObject(t.Context(), "name", []byte("data"))
	if names := testnet.Must(fs.List("/")); err == nil || errors.Is(err, ErrDamaged) || len(names) > 0 {
		t.Fatalf("error is %v and the files are %v, expected an unavailable directory and no files", err, names)
	}
}

func readTestCredentials() (S3Credentials, error) {
	return S3Credentials{AccessKeyID: "configured", SecretAccessKey: "secret"}, nil
}

// recordingTransport answers every request itself, and opens no connection.
type recordingTransport struct{ request *http.Request }

func (r *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	r.request = request
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: request}, nil
}

func TestS3RequestsGoToTheConfiguredHost(t *testing.T) {
	for host, region := range map[string]string{
		"s3.eu-central-1.amazonaws.com": "eu-central-1", "s3.xx-unlisted-9.amazonaws.com": "xx-unlisted-9",
		"store.example:9000": defaultRegion,
	} {
		transport, url := new(recordingTransport), "https://"+host+"/ledger"
		bucket := testnet.Must(newS3Bucket(S3Config{URL: url, ReadCredentials: readTestCredentials}, transport))
		testnet.Must(0, bucket.PutObject(t.Context(), "name", []byte("data")))
		sent, authorization := transport.request, transport.request.Header.Get("Authorization")
		if sent.URL.String() != url+"/name" || sent.Host != host ||
			!strings.Contains(authorization, "/"+region+"/s3/") {
			t.Errorf("request has URL %v, host %s and authorization %q, expected %s",
				sent.URL, sent.Host, authorization, url)
		}
	}
}

func TestHungDirectoryTimesOutAndBlocksFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var blockedCount atomic.Int64
		resumed := make(chan struct{})
		hung := openArchive(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			blockedCount.Add(1)
			<-resumed
			return nil
		})))
		for range 2 {
			var requests sync.WaitGroup
			for range 10 * maxDirectoryCalls {
				requests.Go(func() {
					if err := hung.Probe(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("error is %v, expected a timeout", err)
					}
				})
			}
			requests.Wait()
		}
		if count := blockedCount.Load(); count != maxDirectoryCalls {
			t.Errorf("%d calls are blocked, expected %d", count, maxDirectoryCalls)
		}
		close(resumed)
		if err := hung.Probe(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestS3RequestsUseOnlyTheConfiguredCredentials(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "from-environment")
	requests := make(chan *http.Request, maxAttempts)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		requests <- request
		w.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	config := S3Config{URL: server.URL + "/ledger/prefix/", ReadCredentials: readTestCredentials}
	bucket := testnet.Must(NewS3Bucket(config))
	_, err := bucket.GetRange(t.Context(), "name", 0, 1)
	request := <-requests
	if authorization := request.Header.Get("Authorization"); request.URL.Path != "/ledger/prefix/name" || !strings.Contains(authorization, "Credential=configured/") {
		t.Fatalf("request has path %s and authorization %q", request.URL.Path, authorization)
	}
	if err == nil || errors.Is(err, os.ErrNotExist) {
		t.Fatalf("a refused request has error %v, expected one that is not an absent object", err)
	}
}

// slowBucket answers no read before endTime.
type slowBucket struct {
	Bucket
	endTime time.Time
}

func (b slowBucket) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	if time.Now().Before(b.endTime) {
		<-ctx.Done()
	}
	return b.Bucket.GetRange(ctx, name, offset, length)
}

func TestSlowStoreTimesOutAndRetriesOutlastIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := New(slowBucket{NewDirectoryBucket(vfs.NewMem(), "/"), time.Now().Add(30 * time.Minute)}, types.Hash{})
		if err := slow.storeObject(t.Context(), "name", []byte("data")); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v, expected a timeout", err)
		}
		if err := slow.WithRetries().storeObject(t.Context(), "name", []byte("data")); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRetryFollowsTheEndOfALongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repairTime := time.Now().Add(40 * time.Minute)
		slow := New(slowBucket{NewDirectoryBucket(vfs.NewMem(), "/"), repairTime}, types.Hash{})
		if err := slow.WithRetries().storeObject(t.Context(), "name", []byte("data")); err != nil || time.Since(repairTime) > time.Minute {
			t.Fatalf("the write has returned %v, %v after the repair", err, time.Since(repairTime))
		}
	})
}

func TestUnreadableObjectIsDamagedAndIsRewritten(t *testing.T) {
	var isFailing atomic.Bool
	store := openArchive(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			isFailing.Store(false)
		} else if operation.Kind == errorfs.OpFileReadAt && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	block := testchain.New(testnet.New(testnet.Config{})).AppendBlock().Block
	testnet.Must(0, store.StoreBlock(t.Context(), block))
	isFailing.Store(true)
	if err := store.CheckBlockExists(t.Context(), &block.Header); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected %v", err, ErrDamaged)
	}
	if err := store.StoreBlock(t.Context(), block); err != nil || isFailing.Load() {
		t.Errorf("error is %v, expected that the object is replaced", err)
	}
}

func TestDirectoriesAreSharedOnlyBelowAGroupWritableRoot(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o007))
	for rootMode, expectedMode := range map[os.FileMode]os.FileMode{0o755: 0o700, 0o775: 0o770} {
		root := t.TempDir()
		testnet.Must(0, os.Chmod(root, rootMode))
		testnet.Must(0, NewDirectoryBucket(vfs.Default, root).PutObject(t.Context(), "a/b/name", []byte("data")))
		for _, name := range []string{"/a", "/a/b"} {
			if mode := testnet.Must(os.Stat(root + name)).Mode().Perm(); mode != expectedMode {
				t.Errorf("%s has mode %o below a root with mode %o, expected %o", name, mode, rootMode, expectedMode)
			}
		}
	}
}
