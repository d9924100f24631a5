package successor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"

	"marlowe.example/marrow/types"
)

// repaymentLine is one line of the RepaymentsFile.
type repaymentLine struct {
	types.Transfer
	// AtomicCount, unless zero, is the number of consecutive lines that settle all together or not at all.
	AtomicCount int `json:",omitzero"`
	// OwnerKeys has the parties that only discarded blocks have admitted. On the successor, another member can get such a name.
	OwnerKeys OwnerKeys `json:",omitzero"`
}

// OwnerKeys has, by member name, the owner keys that a member had on its branch.
type OwnerKeys map[string][]types.PublicKey

func (b *Branches) newRepaymentLine(transfer types.Transfer, branch *branch) repaymentLine {
	line := repaymentLine{Transfer: transfer}
	for _, name := range []string{transfer.From.Member, transfer.To.Member} {
		if b.exported.FindMember(name) == nil {
			if line.OwnerKeys == nil {
				line.OwnerKeys = OwnerKeys{}
			}
			line.OwnerKeys[name] = branch.ownerKeys[name]
		}
	}
	return line
}

// WriteRepayments writes each discarded transfer once, in the order of its branch, unless the successor
// has it or it is a conflict. It must be called only once.
func (b *Branches) WriteRepayments(ctx context.Context, output io.Writer) (transferCount uint64, _ error) {
	encoder := json.NewEncoder(output)
	err := b.visitTransactions(ctx, func(transaction *laterTransaction) error {
		if transaction.IsOperation || !b.isAuthorized(transaction) {
			return nil
		}
		var lines []repaymentLine
		for item := range transaction.scanSettledItems() {
			b.outcomes.updateOutcome(item.Digest(), func(merged *laterOutcome) {
				if merged.isRepayable() && !merged.isWritten {
					merged.isWritten, lines = true, append(lines, b.newRepaymentLine(item.Transfer(), transaction.branch))
				}
			})
		}
		for _, line := range lines {
			b.debits.addTransfer(&line.Transfer)
			if transferCount++; transaction.IsAtomic && len(lines) > 1 {
				line.AtomicCount = len(lines)
			}
			if err := encoder.Encode(line); err != nil {
				return err
			}
		}
		return nil
	})
	return transferCount, err
}

// ReadRepayments calls visit, in order, with each single transfer and each all-or-nothing transaction of
// the RepaymentsFile at path. It adds the OwnerKeys of each line to ownerKeys.
func ReadRepayments(path string, ownerKeys OwnerKeys, visit func([]types.Transfer)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var first repaymentLine
	var transfers []types.Transfer
	for decoder, lineNumber := json.NewDecoder(file), 1; ; lineNumber++ {
		var line repaymentLine
		err := decoder.Decode(&line)
		isEnd := errors.Is(err, io.EOF)
		if err = cmp.Or(err, line.Validate()); err != nil && !isEnd {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		switch {
		case len(transfers) > 0 && (line.AtomicCount != first.AtomicCount || line.From.Member != first.From.Member):
			return fmt.Errorf("%s, line %d: the all-or-nothing transaction has %d transfers, expected %d",
				path, lineNumber-len(transfers), len(transfers), first.AtomicCount)
		case isEnd:
			return nil
		case len(transfers) == 0:
			first = line
		}
		maps.Copy(ownerKeys, line.OwnerKeys)
		if transfers = append(transfers, line.Transfer); len(transfers) >= first.AtomicCount {
			visit(transfers)
			transfers = nil
		}
	}
}
