package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"marlowe.example/marrow/client"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// skipInheritedIDs gives its fallback ID to each interbank payment whose EndToEndId another payment has
// provably used on a predecessor network. For any other use, the lookup of that ID refuses the message.
func (r *paymentRun) skipInheritedIDs(ctx context.Context) error {
	if r.connection.config.Genesis.Predecessor == nil {
		return nil
	}
	indexes, err := r.findMarkedIndexes(ctx, func(index int) []string { return []string{r.GetReuseMarker(index)} })
	if err != nil {
		return err
	}
	for _, index := range indexes {
		hasRepeatMarker, err := r.hasPrunedID(ctx, r.ListRepeatMarkers(index, r.connection.config.Genesis.Time))
		if err != nil {
			return err
		}
		if !hasRepeatMarker {
			r.SkipEndToEndID(index)
		}
	}
	if err := r.assignRepaymentIDs(ctx); err != nil {
		return err
	}
	return r.forceSearches(client.WithSingleInheritedAnswer(ctx))
}

// forceSearches extends the search of entries to the payments that may be a new export of a repayment under a fallback ID.
func (r *paymentRun) forceSearches(ctx context.Context) error {
	indexes, err := r.findMarkedIndexes(ctx, r.ListRepaymentScopeMarkers)
	problems, networkAge := r.NewRowErrors(), r.connection.status.Finalized.BlockTime.Sub(r.connection.config.Genesis.Time)
	for _, index := range indexes {
		problems.Add(r.RowNumbers[index], r.ForceSearch(index, networkAge))
	}
	return cmp.Or(err, problems.Err())
}

// assignRepaymentIDs gives each payment that "marrow genesis repay" sends under its fallback ID that
// ID too, so the ledger settles it once, in any order of the two commands.
func (r *paymentRun) assignRepaymentIDs(ctx context.Context) error {
	indexes, err := r.findMarkedIndexes(ctx, r.ListRepaymentMarkers)
	if err != nil {
		return err
	}
	problems := r.NewRowErrors()
	for _, index := range indexes {
		problems.Add(r.RowNumbers[index], r.AssignRepaymentID(index))
	}
	return problems.Err()
}

// findMarkedIndexes returns the ascending indexes of the unpaid rows for which a non-empty result of listMarkers is inherited.
func (r *paymentRun) findMarkedIndexes(ctx context.Context, listMarkers func(index int) []string) (indexes []int, _ error) {
	err := r.visitInheritedMarkers(ctx, listMarkers, func(_ string, rowIndexes []int) { indexes = append(indexes, rowIndexes...) })
	slices.Sort(indexes)
	return slices.Compact(indexes), err
}

// visitInheritedMarkers passes each inherited, non-empty result of listMarkers to visit, with unpaid rows that have it.
func (r *paymentRun) visitInheritedMarkers(ctx context.Context, listMarkers func(index int) []string, visit func(marker string, indexes []int)) error {
	for batch := range slices.Chunk(r.listUnpaidIndexes(), aliasBatchRows) {
		indexesByMarker := map[string][]int{}
		for _, index := range batch {
			for _, marker := range listMarkers(index) {
				if marker != "" {
					indexesByMarker[marker] = append(indexesByMarker[marker], index)
				}
			}
		}
		markers, err := r.findPrunedIDs(ctx, slices.Sorted(maps.Keys(indexesByMarker)))
		if err != nil {
			return err
		}
		for _, marker := range markers {
			visit(marker, indexesByMarker[marker])
		}
	}
	return nil
}

// hasAllMarkers reports whether the successor has the markers of every transfer that a predecessor has settled.
func (r *paymentRun) hasAllMarkers(ctx context.Context) (bool, error) {
	_, err := r.connection.LookupOutcomes(ctx, client.LookupRequest{Member: types.TreasuryMember, IDs: []string{payfile.CompletenessMarker}})
	return client.GetCode(err) == client.CodePruned, ignorePruned(err)
}

func isInheritedProblem(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && problem.IsInherited
}

// removeInheritedAliases returns the aliases that no predecessor has used. It adds to causes the rows that may have settled under another.
func (r *paymentRun) removeInheritedAliases(ctx context.Context, aliases []rowAlias, causes map[int]error) (remaining []rowAlias, _ error) {
	prunedIDs, prunedErr := r.findPrunedIDs(ctx, slices.Compact(slices.Sorted(slices.Values(listAliasIDs(aliases)))))
	hasAllMarkers, markerErr := r.hasAllMarkers(ctx)
	if err := cmp.Or(prunedErr, markerErr); err != nil {
		return nil, err
	}
	isInherited := map[string]bool{}
	for _, id := range prunedIDs { // An ID that the successor itself has pruned has no markers.
		err := r.lookUpIDs(ctx, []string{id}, func(int, *client.Lookup) error { return nil })
		if isInherited[id] = isInheritedProblem(err); err != nil && !isInherited[id] {
			return nil, err
		}
	}
	aliasesByMarker := map[string][]rowAlias{}
	for _, alias := range aliases {
		marker := alias.ID
		if !isInherited[alias.ID] {
			remaining = append(remaining, alias)
			continue
		} else if hasAllMarkers {
			marker = r.GetAliasMarker(alias.index, alias.Alias, r.connection.config.Genesis.Time)
		}
		aliasesByMarker[marker] = append(aliasesByMarker[marker], alias)
	}
	delete(aliasesByMarker, "")
	markers, err := r.findPrunedIDs(ctx, slices.Sorted(maps.Keys(aliasesByMarker)))
	for _, marker := range markers {
		for _, alias := range aliasesByMarker[marker] {
			causes[alias.index] = cmp.Or(causes[alias.index], r.NewInheritedAliasError(alias.index, alias.Alias))
		}
	}
	return remaining, err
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
