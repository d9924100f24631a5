package successor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"marlowe.example/marrow/types"
)

// LaterItemsFile describes the items of one home that the successor lacks.
type LaterItemsFile struct {
	Home   string `json:"home"`
	Height uint64 `json:"height"`
	File   string `json:"file"`
	ItemCounts
}

// Reconciliation describes the files that list what the successor discards.
type Reconciliation struct {
	LaterFiles     []LaterItemsFile
	Conflicts      ItemCounts
	KeptConflicts  ItemCounts
	Unproven       ItemCounts
	RepaymentCount uint64
	ShortfallCount int
	TimedOutCount  int
}

// WriteReconciliation creates those files in outputDirectory, each with a call of writeFile. homes has the directory of each source.
func (b *Branches) WriteReconciliation(
	ctx context.Context, genesis *types.Genesis, homes []string, outputDirectory string,
	writeFile func(path string, write func(io.Writer) error) error,
) (*Reconciliation, error) {
	files := &Reconciliation{LaterFiles: make([]LaterItemsFile, len(homes))}
	for index, source := range b.sources {
		suffix, file := []string{"", "-other", fmt.Sprint("-other-", index)}[min(index, 2)], &files.LaterFiles[index]
		file.Home, file.Height = homes[index], source.GetTipHeight()
		file.File = filepath.Join(outputDirectory, "later-transfers"+suffix+".csv")
		if err := writeFile(file.File, func(output io.Writer) (err error) {
			file.ItemCounts, err = b.writeLaterItems(ctx, index, output)
			return err
		}); err != nil {
			return nil, err
		}
	}
	writeNamedFile := func(name string, write func(io.Writer) error) error {
		return writeFile(filepath.Join(outputDirectory, name), write)
	}
	repaymentsErr := writeNamedFile(RepaymentsFile, func(output io.Writer) (err error) {
		files.RepaymentCount, err = b.writeRepayments(ctx, output)
		return err
	})
	conflictsErr := writeNamedFile(ConflictsFile, func(output io.Writer) (err error) {
		files.Conflicts, err = b.writeConflicts(ctx, output)
		return err
	})
	keptConflictsErr := writeNamedFile(KeptConflictsFile, func(output io.Writer) (err error) {
		files.KeptConflicts, err = b.writeKeptConflicts(ctx, output)
		return err
	})
	shortfallsErr := writeNamedFile(ShortfallsFile, func(output io.Writer) (err error) {
		files.ShortfallCount, err = b.writeShortfalls(genesis, outputDirectory, output)
		return err
	})
	unprovenErr := writeNamedFile(UnprovenFile, func(output io.Writer) (err error) {
		files.Unproven, err = b.writeUnprovenItems(ctx, output)
		return err
	})
	openPaymentsErr := writeNamedFile(OpenPaymentsFile, func(output io.Writer) (err error) {
		files.TimedOutCount, err = b.writeOpenPayments(output)
		return err
	})
	return files, errors.Join(openPaymentsErr, conflictsErr, keptConflictsErr, repaymentsErr, shortfallsErr, unprovenErr)
}
