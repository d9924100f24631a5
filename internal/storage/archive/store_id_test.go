package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newIdentity(number byte) Identity {
	return Identity{ID: types.StoreID{number}, Generation: uint64(number)}
}

// interleavedBucket calls beforeCreate between a node's read of an absent object and its write.
type interleavedBucket struct {
	Bucket
	beforeCreate func() error
}

func (b interleavedBucket) CreateObject(ctx context.Context, name string, data []byte) error {
	if err := b.beforeCreate(); err != nil {
		return err
	}
	return b.Bucket.CreateObject(ctx, name, data)
}

func TestNodesThatFindANewBucketAtOnceGetOneIdentity(t *testing.T) {
	bucket := NewDirectoryBucket(vfs.Default, t.TempDir())
	var first Identity
	slow := New(interleavedBucket{bucket, func() (err error) {
		first, err = New(bucket, types.Hash{}).ReadIdentity(t.Context(), types.StoreID{}, newIdentity(1))
		return err
	}}, types.Hash{})
	second := testnet.Must(slow.ReadIdentity(t.Context(), types.StoreID{}, newIdentity(2)))
	if id := testnet.Must(slow.readIDObject(t.Context())); first != newIdentity(1) || second != first || id != first.ID {
		t.Errorf("the identities are %v and %v, and %s is %v, expected the first everywhere", first, second, storeIDName, id)
	}
}

func TestBucketWithoutConditionalWritesGetsAnIdentity(t *testing.T) {
	bucket := interleavedBucket{NewDirectoryBucket(vfs.NewMem(), "/"), func() error { return errors.ErrUnsupported }}
	if identity, err := New(bucket, types.Hash{}).ReadIdentity(t.Context(), types.StoreID{}, newIdentity(1)); identity != newIdentity(1) {
		t.Errorf("the identity is %v with error %v, expected the proposed one", identity, err)
	}
}

func TestBucketKeepsItsIDWhenItsObjectsAreLostOrDamaged(t *testing.T) {
	original := newIdentity(1)
	for _, test := range []struct {
		names []string
		known types.StoreID
	}{
		{[]string{storeIDName}, types.StoreID{}},
		{[]string{storeIdentityName}, types.StoreID{}},
		{[]string{storeIDName, storeIdentityName}, original.ID},
	} {
		for _, isRemoved := range []bool{false, true} {
			fs := vfs.NewMem()
			store := openArchive(fs)
			testnet.Must(store.ReadIdentity(t.Context(), types.StoreID{}, original))
			for _, name := range test.names {
				if testnet.Must(fs.UnsafeGetFileDataBuffer(store.prefix + name))[5]++; isRemoved {
					testnet.Must(0, fs.Remove(store.prefix+name))
				}
			}
			identity := testnet.Must(store.ReadIdentity(t.Context(), test.known, newIdentity(2)))
			stored, id := testnet.Must(store.readIdentityObject(t.Context())), testnet.Must(store.readIDObject(t.Context()))
			if identity.ID != original.ID || stored != identity || id != original.ID {
				t.Errorf("without %v, the identity is %v and the objects have %v and %v, expected the ID %v",
					test.names, identity, stored, id, original.ID)
			}
			if len(test.names) == 2 && identity.Generation == original.Generation {
				t.Error("a bucket that may have been emptied keeps its generation")
			}
		}
	}
}

func TestS3CreationIsConditional(t *testing.T) {
	for status, expected := range map[int]error{http.StatusPreconditionFailed: nil, http.StatusNotImplemented: errors.ErrUnsupported} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if condition := request.Header.Get("If-None-Match"); condition != "*" {
				t.Errorf("If-None-Match is %q, expected *", condition)
			}
			w.WriteHeader(status)
		}))
		bucket := testnet.Must(NewS3Bucket(S3Config{URL: server.URL + "/ledger", ReadCredentials: readTestCredentials}))
		if err := bucket.CreateObject(t.Context(), "name", []byte(testObject)); !errors.Is(err, expected) {
			t.Errorf("status %d gives the error %v, expected %v", status, err, expected)
		}
		server.Close()
	}
}
