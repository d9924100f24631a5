package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func (a *app) newEvidenceCommand() *cobra.Command {
	return newGroup("evidence", "Submit votes and evidence, list penalties, export proofs",
		a.newCommand("submit FILE...", "Show votes, evidence records or fork reports to a node", a.submitEvidence),
		a.newCommand("list", "List the finalized penalties", a.listPenalties),
		a.newCommand("export INDEX", "Print the evidence against a penalized validator", a.exportEvidence),
		a.newCommand("fork-report", "Print the fork report of a halted node", func(ctx context.Context, _ []string) error {
			return exportDocument(ctx, a, (*connection).GetForkReport, (*verify.Verifier).VerifyForkReport)
		}))
}

// evidenceFiles is the content of the files of one "evidence submit".
type evidenceFiles struct {
	request client.EvidenceRequest
	// votePaths and evidencePaths name the file of each element of request.
	votePaths, evidencePaths []string
	// headers has one element per file.
	headers []types.DocumentHeader
}

func (f *evidenceFiles) addFile(path string) error {
	document, err := home.ParseFile(resolveInput(path), verify.ParseDocument)
	var header types.DocumentHeader
	var records []types.Evidence
	switch {
	case err != nil:
		return err
	case document.Vote != nil:
		header = document.Vote.DocumentHeader
		f.request.Votes, f.votePaths = append(f.request.Votes, document.Vote.Aggregate), append(f.votePaths, path)
	case document.Evidence != nil:
		header, records = document.Evidence.DocumentHeader, []types.Evidence{document.Evidence.Evidence}
	case document.ForkReport != nil && len(document.ForkReport.Evidence) == 0:
		return fmt.Errorf("%s is a fork report without conflicting votes, so no ledger can penalize its offenders; a successor network removes them", path)
	case document.ForkReport != nil:
		header, records = document.ForkReport.DocumentHeader, document.ForkReport.Evidence
	default:
		return fmt.Errorf("%s is a receipt, expected a vote, an evidence record or a fork report", path)
	}
	f.headers, f.request.Evidence = append(f.headers, header), append(f.request.Evidence, records...)
	f.evidencePaths = append(f.evidencePaths, slices.Repeat([]string{path}, len(records))...)
	return nil
}

func (a *app) submitEvidence(ctx context.Context, paths []string) error {
	var files evidenceFiles
	for _, path := range paths {
		if err := files.addFile(path); err != nil {
			return err
		}
	}
	return a.callNodes(ctx, func(ctx context.Context, c *connection) error {
		for index, header := range files.headers {
			if err := header.CheckHeader(header.Type, c.status.GenesisHash); err != nil {
				return fmt.Errorf("%s: %w", paths[index], err)
			}
		}
		response, err := c.SubmitEvidence(ctx, files.request)
		if err != nil {
			return err
		}
		return a.reportEvidenceResults(slices.Concat(files.votePaths, files.evidencePaths), slices.Concat(response.Votes, response.Evidence))
	})
}

func (a *app) reportEvidenceResults(paths []string, answers []client.EvidenceResult) error {
	type fileResult struct {
		File string `json:"file"`
		client.EvidenceResult
	}
	results := make([]fileResult, len(answers))
	var refusals []error
	for index, answer := range answers {
		if results[index] = (fileResult{paths[index], answer}); answer.Error != nil {
			refusals = append(refusals, fmt.Errorf("%s: %w", paths[index], answer.Error))
		}
	}
	return errors.Join(append(refusals, a.printResult(map[string]any{"results": results}, func() {
		for index, answer := range answers {
			a.printLine("%s: %s", paths[index], describeEvidenceResult(answer))
		}
	}))...)
}

func describeEvidenceResult(result client.EvidenceResult) string {
	switch {
	case result.Error != nil:
		return string(statusRefused)
	case result.Status == "convicted":
		return fmt.Sprintf("convicts validators %v; 'marrow evidence list' shows the penalty once it is final", result.Validators)
	case result.Status == "no_deposit":
		return fmt.Sprintf("validators %v are already penalized or paid out", result.Validators)
	}
	return result.Status
}

func (a *app) listPenalties(ctx context.Context, _ []string) error {
	return runQuery(ctx, a, (*connection).ListPenalties, func(list *client.PenaltyList) {
		printList(&a.printer, list.AtBlock, row{"VALIDATOR", "MEMBER", "AMOUNT", "HEIGHT", "TIME"}, list.Penalties, func(penalty client.Penalty) row {
			return row{penalty.Validator, penalty.Member, penalty.Amount, penalty.Height, formatTime(penalty.BlockTime)}
		})
	})
}

func (a *app) exportEvidence(ctx context.Context, arguments []string) error {
	index, err := parseNodeID(arguments[0])
	if err != nil {
		return err
	}
	return exportDocument(ctx, a, func(c *connection, ctx context.Context) (*types.EvidenceRecord, error) {
		record, err := c.ExportEvidence(ctx, index)
		if err == nil && !slices.Contains(record.Offenders, index) {
			err = c.checkMemberOffended(ctx, index, record.Offenders)
		}
		return record, err
	}, (*verify.Verifier).VerifyEvidence)
}

// checkMemberOffended checks that the member of validator index has one of offenders,
// because a deposit also answers for the other keys of a replacement.
func (c *connection) checkMemberOffended(ctx context.Context, index types.NodeID, offenders []types.NodeID) error {
	list, err := c.ListValidators(ctx)
	if err != nil {
		return err
	}
	penalized := findElement(list.Validators, func(v client.Validator) bool { return v.Index == index })
	isOwnOffender := func(v client.Validator) bool {
		return v.Member == penalized.Member && slices.Contains(offenders, v.Index)
	}
	if penalized == nil || !slices.ContainsFunc(list.Validators, isOwnOffender) {
		return fmt.Errorf("%w: the evidence does not name validator %d", client.ErrInvalidResponse, index)
	}
	return nil
}

// exportDocument prints a node's document, after verifying it if a genesis file is given.
func exportDocument[T any](ctx context.Context, a *app, read func(*connection, context.Context) (*T, error), check func(*verify.Verifier, *T) error) error {
	return a.callNodes(ctx, func(ctx context.Context, c *connection) error {
		document, err := read(c, ctx)
		if err == nil && c.config.Genesis != nil {
			err = check(c.documentVerifier, document)
		}
		if err != nil {
			return err
		}
		return a.printJSON(document)
	})
}
