package archive

import (
	"context"
	"errors"

	"marlowe.example/marrow/types"
)

const storeIDName = "store-id"

// ReadStoreID returns the random name of the bucket's content, which all nodes that share it
// get. It first writes proposed if there is none, as in a new or erased bucket.
func (a *Archive) ReadStoreID(ctx context.Context, proposed types.StoreID) (types.StoreID, error) {
	readID := func() ([]byte, error) {
		return a.readVerified(ctx, objectRange{storeIDName, 0, len(proposed) + 1}, func(data []byte) bool {
			return len(data) == len(proposed) && types.StoreID(data) != types.StoreID{}
		})
	}
	stored, err := readID()
	if errors.Is(err, ErrDamaged) {
		if err = a.storeObject(ctx, storeIDName, proposed[:]); err == nil {
			stored, err = readID()
		}
	}
	if err != nil {
		return types.StoreID{}, err
	}
	return types.StoreID(stored), nil
}
