package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// This file lists the stores that may have an earlier incarnation, which a confirmation must revoke (rule 14).
// A snapshot of the home could otherwise resume it, and one era would have two registered incarnations of the key.

// storeListSuffix is appended to Config.Path to name the file of storeList.used.
const storeListSuffix = "-stores"

var storeListFormat = recordlog.Format{Name: "digest-store-list", Version: 1}

// storeListTag ends each digest of a release that keeps the list. Commit 6412435f ignores
// the list, and replaces the digest, so a record without the tag may have used other stores.
const storeListTag = "stores:1"

// unknownStore stands for the stores of a record whose list is missing, damaged or outdated.
var unknownStore = StoreName{ID: "unknown", Address: "any store of this home that its configuration no longer names"}

// UnreachableStoresError refuses a confirmation until the operator states that Stores are erased.
type UnreachableStoresError struct{ Stores []StoreName }

func (e *UnreachableStoresError) Error() string {
	var text strings.Builder
	text.WriteString("the node cannot reach digest stores from which an earlier incarnation could resume:")
	for _, store := range e.Stores {
		fmt.Fprintf(&text, "\n  %s: %s", store.ID, store.Address)
	}
	return text.String()
}

// ListIDs returns the values for Fence.ErasedStores.
func (e *UnreachableStoresError) ListIDs() (ids []string) {
	for _, store := range e.Stores {
		ids = append(ids, store.ID)
	}
	return ids
}

// storeList has the stores that the home has used since its last registration.
type storeList struct {
	// used ascends by the last time that an entry was created in each store.
	used []StoreName
	// current has the store in which this process has last created or resumed an entry, by location.
	current [locationUnclaimed]StoreName
	// saved is the content of the file, or nil.
	saved []byte
}

func (l *storeList) recordCreation(at location, name StoreName) {
	l.used = slices.DeleteFunc(l.used, func(used StoreName) bool { return used == name })
	l.recordResumption(at, name)
}

func (l *storeList) recordResumption(at location, name StoreName) {
	if l.current[at] = name; !slices.Contains(l.used, name) {
		l.used = append(l.used, name)
	}
}

// dropEarlierStores follows the registration of the incarnation in the store at a location. A later
// store stays, because it has had a later incarnation, whose request a block may still include.
func (l *storeList) dropEarlierStores(at location) {
	if index := slices.Index(l.used, l.current[at]); index >= 0 {
		l.used = l.used[index:]
	} else {
		l.used = nil
	}
}

// loadStoreList runs at the start, after the record is read.
func (s *Signer) loadStoreList() error {
	content, err := recordlog.ReadFile(s.config.FS, s.config.Path+storeListSuffix, storeListFormat)
	if err == nil && json.Unmarshal(content, &s.stores.used) == nil {
		s.stores.saved = content
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, recordlog.ErrDamaged) {
		return fmt.Errorf("read the list of digest stores: %w", err)
	}
	own := &s.record.incarnation
	isComplete := s.stores.saved != nil && bytes.HasSuffix(own.digest[:], []byte(storeListTag))
	if !isComplete && !own.ID.IsZero() && own.location != locationUnclaimed && !slices.Contains(s.stores.used, unknownStore) {
		s.stores.used = slices.Insert(s.stores.used, 0, unknownStore)
	}
	return nil
}

// saveStoreList precedes each record, so that the list has every store from which a record resumes.
func (s *Signer) saveStoreList() error {
	content, err := json.Marshal(s.stores.used)
	if err != nil || bytes.Equal(content, s.stores.saved) {
		return err
	}
	if err := recordlog.WriteFile(s.config.FS, s.config.Path+storeListSuffix, storeListFormat, content); err != nil {
		return err
	}
	s.stores.saved = content
	return nil
}

// revokeEarlierIncarnations leaves only the own entry in the configured stores and in the listed ones. It deletes
// nothing unless each listed store is reachable, or has its ID in erasedIDs.
func (s *Signer) revokeEarlierIncarnations(erasedIDs []string) error {
	own := &s.record.incarnation
	if err := s.buildState().StoreErr; err != nil {
		return err
	}
	names, reachable := slices.Clone(s.stores.used), map[string]DigestStore{}
	for _, store := range []DigestStore{s.findStore(locationVolatile), s.findStore(locationPersistent)} {
		if store == nil {
			continue
		}
		name, err := store.Identify()
		if err != nil {
			return err
		}
		if reachable[name.ID] = store; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	unreachable := slices.DeleteFunc(slices.Clone(names), func(name StoreName) bool {
		return reachable[name.ID] != nil || slices.Contains(erasedIDs, name.ID)
	})
	if len(unreachable) > 0 {
		return &UnreachableStoresError{unreachable}
	}
	for _, name := range names {
		if store := reachable[name.ID]; store != nil {
			if err := store.RevokeEntries(name, own.ID); err != nil {
				return err
			}
		}
	}
	s.stores.used = slices.DeleteFunc(names, func(name StoreName) bool { return name != s.stores.current[own.location] })
	return nil
}

// errIncarnationReplaced refuses a confirmation of an incarnation that the signer no longer has.
var errIncarnationReplaced = errors.New("the process has replaced its incarnation during the confirmation, so repeat that")

// prepareConfirmation returns the fence to apply. If it refuses an operator's confirmation, that has none.
func (s *Signer) prepareConfirmation(fence *Fence) (_ *Fence, refusal error) {
	switch {
	case fence == nil || fence.Confirmed.IsZero():
		return fence, nil
	case s.err != nil:
		refusal = s.err
	case fence.Confirmed != s.record.incarnation.ID:
		refusal = errIncarnationReplaced
	default:
		refusal = s.revokeEarlierIncarnations(fence.ErasedStores)
	}
	if refusal != nil {
		return &Fence{Entry: fence.Entry}, refusal
	}
	s.savedFenced = nil // The swap shows that the store has the own entry.
	return fence, nil
}

// withdrawConfirmation follows a confirmation whose swap has failed. The operator gets a refusal, so
// the incarnation must resume with its former Identity.
func (s *Signer) withdrawConfirmation(former Identity) (refusal error) {
	if suspended := s.record.suspended; suspended != nil && suspended.ID == former.ID {
		suspended.Identity = former
		s.err = s.writeRecord()
	}
	return errors.Join(errIncarnationReplaced, s.storeErr)
}
