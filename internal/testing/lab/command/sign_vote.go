package command

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/types"
)

func newSignVoteCommand() *cobra.Command {
	var directory string
	var link types.Link
	var validatorIndex int
	command := &cobra.Command{
		Use:   "sign-vote --home DIRECTORY --source-round S --target-round T",
		Short: "Print a vote signed with no protection; showing it to a node can cost the deposit",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := link.Validate(); err != nil {
				return markUsageError(err)
			}
			document, err := signVote(directory, validatorIndex, link)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(document)
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "home of the validator")
	flags.Uint64Var(&link.Source.Round, "source-round", 0, "round of the source checkpoint")
	flags.Uint64Var(&link.Target.Round, "target-round", 0, "round of the target checkpoint")
	flags.TextVar(&link.Source.Hash, "source-hash", types.Hash{}, "block `HASH` of the source, in hexadecimal")
	flags.TextVar(&link.Target.Hash, "target-hash", types.Hash{}, "block `HASH` of the target, in hexadecimal")
	flags.IntVar(&validatorIndex, "index", 0, "index of a validator that was registered after genesis")
	for _, name := range []string{"home", "source-round", "target-round"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func signVote(directory string, validatorIndex int, link types.Link) (*types.VoteDocument, error) {
	h, err := home.Load(directory)
	if err != nil {
		return nil, err
	}
	if h.ValidatorKey == nil {
		return nil, fmt.Errorf("%s has no %s", directory, home.ValidatorKeyFile)
	}
	if genesisIndex := slices.Index(h.Genesis.RegisteredKeys(), h.ValidatorKey.PublicKey()); genesisIndex >= 0 {
		validatorIndex = genesisIndex
	} else if validatorIndex < len(h.Genesis.Validators) || validatorIndex >= types.MaxValidators {
		return nil, markUsageError(fmt.Errorf("the key is not in genesis, so --index must be its validator index, from %d to %d", len(h.Genesis.Validators), types.MaxValidators-1))
	}
	genesisHash := h.Genesis.Hash()
	vote, err := inject.SignVote(bls.NewScheme(), h.ValidatorKey, types.NodeID(validatorIndex), genesisHash, link)
	return types.NewVoteDocument(genesisHash, vote), err
}
