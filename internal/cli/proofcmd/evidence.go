package proofcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func NewEvidenceCommand(a *app.App) *cobra.Command {
	bindApp := func(run func(context.Context, *app.App, []string) error) func(context.Context, []string) error {
		return func(ctx context.Context, arguments []string) error { return run(ctx, a, arguments) }
	}
	return app.NewGroup("evidence", "Submit votes and evidence, list penalties, export proofs",
		a.NewCommand("submit FILE...", "Show votes, evidence records or fork reports to a node", bindApp(submitEvidence)),
		a.NewCommand("list", "List the finalized penalties", bindApp(listPenalties)),
		a.NewCommand("export INDEX", "Print the evidence against a penalized validator", bindApp(exportEvidence)),
		a.NewCommand("fork-report", "Print the fork report of a halted node", func(ctx context.Context, _ []string) error {
			return exportDocument(ctx, a, (*app.Connection).GetForkReport, (*verify.Verifier).VerifyForkReport)
		}))
}

// EvidenceFiles is the content of the files of one "evidence submit".
type EvidenceFiles struct {
	request client.EvidenceRequest
	// votePaths and evidencePaths name the file of each element of request.
	votePaths, evidencePaths []string
	reports                  []reportFile
	// headers has one element per file.
	headers []types.DocumentHeader
}

// reportFile is a fork report, and then the node's answer to it.
type reportFile struct {
	report *types.ForkReport
	File   string `json:"file"`
	client.ForkReportResult
}

func (f *EvidenceFiles) AddFile(path string) error {
	document, err := home.ParseFile(app.ResolveInput(path), verify.ParseDocument)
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
	case document.ForkReport != nil:
		header, records = document.ForkReport.DocumentHeader, document.ForkReport.Evidence
		f.reports = append(f.reports, reportFile{report: document.ForkReport, File: path})
	default:
		return fmt.Errorf("%s is a receipt, expected a vote, an evidence record or a fork report", path)
	}
	f.headers, f.request.Evidence = append(f.headers, header), append(f.request.Evidence, records...)
	f.evidencePaths = append(f.evidencePaths, slices.Repeat([]string{path}, len(records))...)
	return nil
}

func submitEvidence(ctx context.Context, a *app.App, paths []string) error {
	var files EvidenceFiles
	for _, path := range paths {
		if err := files.AddFile(path); err != nil {
			return err
		}
	}
	return a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
		for index, header := range files.headers {
			if err := header.CheckHeader(header.Type, c.Status.GenesisHash); err != nil {
				return fmt.Errorf("%s: %w", paths[index], err)
			}
		}
		// The reports come first, since an old fork halts no node once its offenders are penalized. A node
		// that refuses one, like those of earlier releases, still gets its evidence.
		reportsErr := submitForkReports(ctx, a, c, files.reports)
		response, err := c.SubmitEvidence(ctx, files.request)
		if err == nil {
			err = reportEvidenceResults(a, files.reports, slices.Concat(files.votePaths, files.evidencePaths), slices.Concat(response.Votes, response.Evidence))
		}
		return errors.Join(reportsErr, err)
	})
}

// submitForkReports adds the node's answers to files.
func submitForkReports(ctx context.Context, a *app.App, c *app.Connection, files []reportFile) (refusals error) {
	for index := range files {
		file := &files[index]
		result, err := c.SubmitForkReport(ctx, file.report)
		switch {
		case err != nil:
			refusals = errors.Join(refusals, fmt.Errorf("%s: the node has not accepted the fork report: %w", file.File, err))
			continue
		case result.IsHalted:
			a.PrintNote("%s: the node has halted, and passes the fork on to its peers", file.File)
		default:
			a.PrintNote("%s: the node keeps running, since the fork is older than the unbonding period", file.File)
		}
		file.IsHalted = result.IsHalted
	}
	return refusals
}

func reportEvidenceResults(a *app.App, reports []reportFile, paths []string, answers []client.EvidenceResult) error {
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
	output := map[string]any{"results": results}
	if len(reports) > 0 {
		output["fork_reports"] = reports
	}
	return errors.Join(append(refusals, a.PrintResult(output, func() {
		for index, answer := range answers {
			a.PrintLine("%s: %s", paths[index], describeEvidenceResult(answer))
		}
	}))...)
}

func describeEvidenceResult(result client.EvidenceResult) string {
	switch {
	case result.Error != nil:
		return string(submit.StatusRefused)
	case result.Status == "convicted":
		return fmt.Sprintf("convicts validators %v; 'marrow evidence list' shows the penalty once it is final", result.Validators)
	case result.Status == "no_deposit":
		return fmt.Sprintf("validators %v are already penalized or paid out", result.Validators)
	}
	return result.Status
}

func listPenalties(ctx context.Context, a *app.App, _ []string) error {
	return app.RunQuery(ctx, a, (*app.Connection).ListPenalties, func(list *client.PenaltyList) {
		app.PrintList(&a.Printer, list.AtBlock, app.Row{"VALIDATOR", "MEMBER", "AMOUNT", "HEIGHT", "TIME"}, list.Penalties, func(penalty client.Penalty) app.Row {
			return app.Row{penalty.Validator, penalty.Member, penalty.Amount, penalty.Height, app.FormatTime(penalty.BlockTime)}
		})
	})
}

func exportEvidence(ctx context.Context, a *app.App, arguments []string) error {
	index, err := app.ParseNodeID(arguments[0])
	if err != nil {
		return err
	}
	return exportDocument(ctx, a, func(c *app.Connection, ctx context.Context) (*types.EvidenceRecord, error) {
		record, err := c.ExportEvidence(ctx, index)
		if err == nil && !slices.Contains(record.Offenders, index) {
			err = checkMemberOffended(ctx, c, index, record.Offenders)
		}
		return record, err
	}, (*verify.Verifier).VerifyEvidence)
}

// checkMemberOffended checks that the member of validator index has one of offenders,
// because a deposit also answers for the other keys of a replacement.
func checkMemberOffended(ctx context.Context, c *app.Connection, index types.NodeID, offenders []types.NodeID) error {
	list, err := c.ListValidators(ctx)
	if err != nil {
		return err
	}
	penalized := app.FindElement(list.Validators, func(v client.Validator) bool { return v.Index == index })
	isOwnOffender := func(v client.Validator) bool {
		return v.Member == penalized.Member && slices.Contains(offenders, v.Index)
	}
	if penalized == nil || !slices.ContainsFunc(list.Validators, isOwnOffender) {
		return fmt.Errorf("%w: the evidence does not name validator %d", client.ErrInvalidResponse, index)
	}
	return nil
}

// exportDocument prints a node's document, after verifying it if a genesis file is given.
func exportDocument[T any](ctx context.Context, a *app.App, read func(*app.Connection, context.Context) (*T, error), check func(*verify.Verifier, *T) error) error {
	return a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
		document, err := read(c, ctx)
		if err == nil && c.Config.Genesis != nil {
			err = check(c.DocumentVerifier, document)
		}
		if err != nil {
			return err
		}
		return a.PrintJSON(document)
	})
}
