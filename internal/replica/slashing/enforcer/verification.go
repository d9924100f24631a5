package enforcer

import (
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// verification is one job of LaneUnsolicited.
type verification struct {
	submissions []*submission
	keys        types.RegisteredKeys
	isBatched   bool

	errs       []error
	checkCount int
}

func (v *verification) verifySubmissions(scheme bls.Scheme, genesisHash types.Hash) {
	v.errs = make([]error, len(v.submissions))
	checks := make([][]bls.Check, len(v.submissions))
	for index, submitted := range v.submissions {
		checks[index], v.errs[index] = submitted.buildChecks(genesisHash, v.keys)
	}
	verifyChecks := func(checks []bls.Check) bool {
		v.checkCount += len(checks)
		return scheme.Verify(checks...)
	}
	if v.isBatched && len(checks) > 1 && verifyChecks(slices.Concat(checks...)) {
		return
	}
	for index := range checks {
		if v.errs[index] == nil && !verifyChecks(checks[index]) {
			v.errs[index] = types.ErrInvalidSignature
		}
	}
}
