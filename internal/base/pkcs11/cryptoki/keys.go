package cryptoki

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/pkcs11"
)

const (
	keyBytes = 32
	// newIDBytes is the length of a random CKA_ID.
	newIDBytes = 16
)

// curveParameters are the DER values of CKA_EC_PARAMS: the curve's name, and its OID from RFC 8410.
var curveParameters = map[pkcs11.Curve][]string{
	pkcs11.CurveEd25519: {"\x13\x0cedwards25519", "\x06\x03\x2b\x65\x70"},
	pkcs11.CurveX25519:  {"\x13\x0acurve25519", "\x06\x03\x2b\x65\x6e"},
}

func buildSelector(uriAttributes map[string]string) (selector []attribute) {
	if label, isSet := uriAttributes["object"]; isSet {
		selector = append(selector, attribute{ckaLabel, []byte(label)})
	}
	if id, isSet := uriAttributes["id"]; isSet {
		selector = append(selector, attribute{ckaID, []byte(id)})
	}
	return selector
}

// findKeyPair returns the only private key that matches selector, and describes its public key.
func (s session) findKeyPair(selector []attribute) (privateKey ulong, description pkcs11.KeyDescription, err error) {
	privateKeys, err := s.findObjects(ckoPrivateKey, selector)
	switch {
	case err != nil:
		return 0, description, err
	case len(privateKeys) == 0:
		return 0, description, errors.New("no private key of the token matches")
	case len(privateKeys) > 1:
		return 0, description, errors.New("several private keys match: add object=LABEL or id=ID")
	}
	publicKey, err := s.findPublicKey(privateKeys[0])
	if err == nil {
		description, err = s.describePublicKey(publicKey)
	}
	return privateKeys[0], description, err
}

// findPublicKey pairs by ID and label, or else by one of them: tools differ in which they set on both objects.
func (s session) findPublicKey(privateKey ulong) (ulong, error) {
	id, idErr := s.readAttribute(privateKey, ckaID)
	label, labelErr := s.readAttribute(privateKey, ckaLabel)
	if err := errors.Join(idErr, labelErr); err != nil {
		return 0, err
	}
	for _, selector := range [][]attribute{{{ckaID, id}, {ckaLabel, label}}, {{ckaID, id}}, {{ckaLabel, label}}} {
		if len(selector) == 1 && len(selector[0].value) == 0 {
			continue
		}
		if objects, err := s.findObjects(ckoPublicKey, selector); err != nil {
			return 0, err
		} else if len(objects) == 1 {
			return objects[0], nil
		}
	}
	return 0, errors.New("the token needs exactly one public key object with the ID or the label of the private key")
}

func (s session) describePublicKey(object ulong) (description pkcs11.KeyDescription, _ error) {
	// Keys of other kinds lack the attribute.
	parameters, err := s.readAttribute(object, ckaECParams)
	for curve, encodings := range curveParameters {
		if slices.Contains(encodings, string(parameters)) {
			description.Curve = curve
		}
	}
	if description.Curve == "" {
		return description, errors.Join(errors.New("the key is neither an Ed25519 nor an X25519 key"), err)
	}
	point, err := s.readAttribute(object, ckaECPoint)
	if len(point) > keyBytes {
		// Some tokens wrap the key in a DER octet string.
		point = bytes.TrimPrefix(point, []byte{0x04, keyBytes})
	}
	if err == nil && len(point) != keyBytes {
		err = fmt.Errorf("CKA_EC_POINT has %d bytes, expected %d", len(point), keyBytes)
	}
	copy(description.PublicKey[:], point)
	return description, err
}

func (s session) generateKeyPair(curve pkcs11.Curve, selector []attribute) error {
	if len(selector) == 0 || selector[0].kind != ckaLabel || len(selector[0].value) == 0 {
		return errors.New("a new key needs object=LABEL")
	}
	// A second key with the label or the ID would make the URIs of the first ambiguous.
	for _, name := range selector {
		if existing, err := s.findObjects(ckoPrivateKey, []attribute{name}); err != nil {
			return err
		} else if len(existing) > 0 {
			return errors.New("the token has a key with this label or ID, and a key is never overwritten")
		}
	}
	common := append(slices.Clone(selector), attribute{ckaToken, trueValue})
	if len(selector) == 1 {
		id := make([]byte, newIDBytes)
		rand.Read(id)
		common = append(common, attribute{ckaID, id})
	}
	signValue, deriveValue, mechanisms := trueValue, falseValue, []int{ckmECEdwardsKeyPairGen}
	if curve == pkcs11.CurveX25519 {
		// SoftHSM generates X25519 keys with the mechanism of Ed25519.
		signValue, deriveValue, mechanisms = falseValue, trueValue, []int{ckmECMontgomeryKeyPairGen, ckmECEdwardsKeyPairGen}
	}
	public := slices.Concat(common, []attribute{{ckaPrivate, falseValue}, {ckaECParams, []byte(curveParameters[curve][1])}})
	private := slices.Concat(common, []attribute{
		{ckaPrivate, trueValue}, {ckaSensitive, trueValue}, {ckaExtractable, falseValue}, {ckaSign, signValue}, {ckaDerive, deriveValue},
	})
	var err error
	for _, mechanism := range mechanisms {
		err = s.module.callFunction(functionGenerateKeyPair, s.handle, buildMechanism(mechanism, nil),
			buildTemplate(public), len(public), buildTemplate(private), len(private), encodeUlong(0), encodeUlong(0))
		if !errors.Is(err, ckrMechanismInvalid) {
			break
		}
	}
	return err
}
