package genesiscmd

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// parseAddedValidators sorts them by key, so that the order of the flags does not change the genesis.
func (e *genesisExport) parseAddedValidators() error {
	for _, text := range e.added {
		validator, err := parseAddedValidator(text, e.sources[0].Genesis.Decimals)
		if err != nil {
			return app.NewUsageError("--add-validator %q: %w", text, err)
		}
		e.options.Added = append(e.options.Added, validator)
	}
	slices.SortFunc(e.options.Added, func(left, right types.GenesisValidator) int { return bytes.Compare(left.Key[:], right.Key[:]) })
	return nil
}

func parseAddedValidator(text string, decimals uint8) (validator types.GenesisValidator, err error) {
	fields := strings.SplitN(text, ",", 4)
	if len(fields) != 4 || slices.Contains(fields, "") {
		return validator, errors.New("expected MEMBER,DEPOSIT,HOST:PORT,FILE")
	}
	validator.Member, validator.Addresses = fields[0], fields[2:3]
	validator.Deposit, err = types.ParseAmount(fields[1], decimals)
	if err := errors.Join(err, types.ValidateAddresses(validator.Addresses)); err != nil {
		return validator, err
	}
	keys, err := app.ReadValidatorKeyFile(fields[3])
	if err == nil {
		validator.Key, validator.ProofOfPossession, validator.TransportKey = keys.ValidatorKey, keys.ProofOfPossession, keys.TransportKey
	}
	return validator, err
}
