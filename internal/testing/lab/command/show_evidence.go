package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/runner"
	"marlowe.example/marrow/internal/testing/lab/scenario"
)

type showEvidenceFlags struct {
	outputFlags
	networkDirectory string
	step             scenario.Step
	start            time.Time
}

func newShowEvidenceCommand() *cobra.Command {
	var f showEvidenceFlags
	command := &cobra.Command{
		Use:   "show-evidence --dir DIRECTORY --offenders INDEXES",
		Short: "Send valid and forged evidence to a running devnet; the offenders lose their deposits",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.showEvidence(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.networkDirectory, "dir", devnet.DefaultDirectory, "devnet directory with the offenders' homes")
	flags.StringVar(&f.directory, "output", "", "new or empty directory for the requests and answers (default under "+defaultOutputParent+"/)")
	flags.Var((*indexList)(&f.step.TargetNodes), "offenders", "validators whose keys sign conflicting votes, such as 490-639")
	flags.Var((*indexList)(&f.step.PeerNodes), "nodes", "indexes of the recipients, which the forged records accuse (default all others)")
	flags.StringVar(&f.step.Conflict, "conflict", scenario.ConflictDouble, "double or surround")
	flags.IntVar(&f.step.ValidCount, "valid-count", 0, "number of different valid records (default one per offender)")
	flags.IntVar(&f.step.InvalidCount, "invalid-count", 0, "number of forged records")
	flags.DurationVar(&f.step.For.Duration, "for", 0, "time over which the requests are spread")
	addTimeFlag(flags, &f.start, "start", "`TIME` of the first request")
	cobra.CheckErr(command.MarkFlagRequired("offenders"))
	return command
}

func (f *showEvidenceFlags) showEvidence(command *cobra.Command) error {
	network, err := devnet.Open(f.networkDirectory)
	if err != nil {
		return fmt.Errorf("--dir must name a devnet directory: %w", err)
	}
	if err := f.completeStep(len(network.Nodes)); err != nil {
		return markUsageError(err)
	}
	directory, err := f.createDirectory("evidence")
	if err != nil {
		return err
	}
	sendErr := runner.ShowEvidence(command.Context(), network, &f.step, f.start, directory)
	counts, err := countVerdicts(directory)
	return errors.Join(sendErr, err, json.NewEncoder(command.OutOrStdout()).Encode(counts))
}

func (f *showEvidenceFlags) completeStep(nodeCount int) error {
	step := &f.step
	if len(step.PeerNodes) == 0 {
		(*indexList)(&step.PeerNodes).addRange(0, nodeCount-1)
		step.PeerNodes = slices.DeleteFunc(step.PeerNodes, func(node int) bool { return slices.Contains(step.TargetNodes, node) })
	}
	if len(step.PeerNodes) == 0 || slices.Max(slices.Concat(step.TargetNodes, step.PeerNodes)) >= nodeCount {
		return fmt.Errorf("--offenders and --nodes must be indexes below %d that leave a recipient", nodeCount)
	}
	step.Action, step.Target = record.ActionShowEvidence, []string{"offenders"}
	return step.Validate()
}

// countVerdicts counts the answers to valid and to forged records by their status.
func countVerdicts(directory string) (map[string]int, error) {
	counts := map[string]int{}
	for submission, err := range record.Submissions.Read(directory) {
		if err != nil {
			return nil, err
		}
		if submission.Response == nil {
			counts["failed_requests"]++
			continue
		}
		prefix := "valid_"
		if submission.IsForged {
			prefix = "forged_"
		}
		for _, verdict := range submission.Response.Evidence {
			if verdict.Error != nil {
				counts[prefix+string(verdict.Error.Code)]++
			} else {
				counts[prefix+verdict.Status]++
			}
		}
	}
	return counts, nil
}
