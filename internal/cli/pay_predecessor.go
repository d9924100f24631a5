package cli

import (
	"context"
	"maps"
	"slices"

	"marlowe.example/marrow/client"
)

// skipInheritedIDs gives its fallback ID to each interbank payment whose EndToEndId another payment has
// provably used on a predecessor network. For any other use, the lookup of that ID refuses the message.
func (r *paymentRun) skipInheritedIDs(ctx context.Context) error {
	if r.connection.config.Genesis.Predecessor == nil {
		return nil
	}
	indexesByMarker := map[string][]int{}
	for index := range r.Transfers {
		if marker := r.GetReuseMarker(index); marker != "" {
			indexesByMarker[marker] = append(indexesByMarker[marker], index)
		}
	}
	markers, err := r.findPrunedIDs(ctx, slices.Sorted(maps.Keys(indexesByMarker)))
	if err != nil {
		return err
	}
	for _, marker := range markers {
		for _, index := range indexesByMarker[marker] {
			hasRepeatMarker, err := r.hasPrunedID(ctx, r.ListRepeatMarkers(index))
			if err != nil {
				return err
			}
			if !hasRepeatMarker {
				r.SkipEndToEndID(index)
			}
		}
	}
	return nil
}

func (r *paymentRun) hasPrunedID(ctx context.Context, ids []string) (bool, error) {
	err := r.lookUpIDs(ctx, ids, func(int, *client.Lookup) error { return nil })
	return client.GetCode(err) == client.CodePruned, ignorePruned(err)
}

// findPrunedIDs bisects ids, because a node refuses a whole lookup for one pruned ID.
func (r *paymentRun) findPrunedIDs(ctx context.Context, ids []string) ([]string, error) {
	switch isPruned, err := r.hasPrunedID(ctx, ids); {
	case err != nil || !isPruned:
		return nil, err
	case len(ids) == 1:
		return ids, nil
	}
	first, err := r.findPrunedIDs(ctx, ids[:len(ids)/2])
	if err != nil {
		return nil, err
	}
	second, err := r.findPrunedIDs(ctx, ids[len(ids)/2:])
	return slices.Concat(first, second), err
}
