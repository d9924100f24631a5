package ingress

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// addFinalReceipts gives each of one member's lookups with an open status the receipt of its later outcome, if it has one.
func (in *Ingress) addFinalReceipts(ctx context.Context, member string, lookups []apitypes.Lookup) error {
	var open []*apitypes.Lookup
	var search searchedIDs
	for index := range lookups {
		if lookup := &lookups[index]; lookup.Status.IsOpen() {
			open = append(open, lookup)
			search.digests = append(search.digests, types.NewIDDigest(member, lookup.Receipt.ID).DeriveLaterDigest())
		}
	}
	if len(open) == 0 {
		return nil
	}
	name := []byte(member)
	search.describeID = func(index int) ([]byte, uint64) { return name, open[index].Receipt.Height - 1 }
	result, err := in.searchCompleteHistory(ctx, search, func(index int) string { return open[index].ID })
	if err != nil {
		return err
	}
	// The first receipt supplies the item, so the node need not have the first block.
	outcomes, err := in.config.History.ReadOutcomes(ctx, result.positions)
	if err != nil {
		return err
	}
	for position, index := range result.localIndexes {
		outcome := &outcomes[position]
		header, leafIndex := outcome.Finality.ProvenHeader(), int(outcome.Position.Index)
		final := open[index].Receipt.BuildLaterReceipt(in.config.Genesis, header, leafIndex, outcome.Later, outcome.Path)
		final.Finality = outcome.Finality
		setFinalReceipt(open[index], final)
	}
	for index, lookup := range open {
		if lookup.AtBlock = result.at; result.peerReceipts[index] != nil {
			setFinalReceipt(lookup, new(*result.peerReceipts[index]))
		}
	}
	return nil
}

func setFinalReceipt(lookup *apitypes.Lookup, final *types.Receipt) {
	if lookup.IsSecondaryID() {
		lookup.SecondaryReceipt = lookup.Receipt
	}
	lookup.Receipt, lookup.Status = final, final.Status
}
