package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// Two objects have the ID, so that the loss of one does not make a bucket count as another store.
const (
	storeIDName       = "store-id"
	storeIdentityName = "store-identity"
)

// Identity is the same for all nodes that share a bucket.
type Identity struct {
	// ID is the random name of the bucket, which attestations have.
	ID types.StoreID
	// Generation changes when the bucket has lost both objects with the ID, and so may have lost all others.
	Generation uint64
}

// Code defines the binary layout.
func (i *Identity) Code(c *codec.Coder) {
	c.Fixed(i.ID[:])
	c.Uint64(&i.Generation)
}

func (i *Identity) encodeObject() []byte {
	encoded := codec.Encode(i)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// ReadIdentity returns the bucket's identity, and repairs its objects. known is the ID that the caller
// has last read from this bucket, or zero. random supplies the values that the bucket and the caller lack.
func (a *Archive) ReadIdentity(ctx context.Context, known types.StoreID, random Identity) (Identity, error) {
	identity, err := a.readIdentityObject(ctx)
	if errors.Is(err, ErrDamaged) {
		if identity, err = a.recoverIdentity(ctx, known, random); err == nil {
			err = a.createObject(ctx, storeIdentityName, identity.encodeObject(), func() (err error) {
				identity, err = a.readIdentityObject(ctx)
				return err
			})
		}
	}
	if err != nil {
		return Identity{}, err
	}
	id, err := a.readIDObject(ctx)
	if errors.Is(err, ErrDamaged) || (err == nil && id != identity.ID) {
		err = a.storeObject(ctx, storeIDName, identity.ID[:])
	}
	return identity, err
}

// recoverIdentity prefers known to the object storeIDName, which has no checksum.
func (a *Archive) recoverIdentity(ctx context.Context, known types.StoreID, random Identity) (Identity, error) {
	id, err := a.readIDObject(ctx)
	switch isKnown := known != (types.StoreID{}); {
	case err != nil && !errors.Is(err, ErrDamaged):
		return Identity{}, err
	case isKnown && id != known:
		return Identity{ID: known, Generation: random.Generation}, nil
	case id == (types.StoreID{}):
		return random, nil
	}
	return Identity{ID: id}, nil
}

func (a *Archive) readIdentityObject(ctx context.Context) (identity Identity, _ error) {
	sizeBytes := len(identity.encodeObject())
	_, err := a.readVerified(ctx, objectRange{storeIdentityName, 0, sizeBytes + 1}, func(data []byte) bool {
		return len(data) == sizeBytes && codec.Decode(data[:sizeBytes-crc32.Size], &identity) == nil &&
			string(data) == string(identity.encodeObject())
	})
	return identity, err
}

func (a *Archive) readIDObject(ctx context.Context) (id types.StoreID, _ error) {
	data, err := a.readVerified(ctx, objectRange{storeIDName, 0, len(id) + 1}, func(data []byte) bool {
		return len(data) == len(id) && types.StoreID(data) != types.StoreID{}
	})
	copy(id[:], data)
	return id, err
}

// createObject writes data unless the object exists, and returns the result of read. It replaces
// the object only if read then fails with ErrDamaged: it is damaged, or the store has no conditional write.
func (a *Archive) createObject(ctx context.Context, name string, data []byte, read func() error) error {
	err := a.sendRequest(ctx, len(data), func(ctx context.Context) error {
		return a.bucket.CreateObject(ctx, a.prefix+name, data)
	})
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("create %s in the archive: %w", name, err)
	}
	if err = read(); errors.Is(err, ErrDamaged) {
		if err = a.writeObject(ctx, name, data); err == nil {
			err = read()
		}
	}
	return err
}
