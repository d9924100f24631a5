package cryptoki

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// maxAttributeBytes exceeds every label, ID and public key of interest.
const maxAttributeBytes = 1024

// session serves one goroutine at a time.
type session struct {
	module *module
	handle ulong
}

// attribute is an element of a template.
type attribute struct {
	kind  int
	value []byte
}

var trueValue, falseValue = []byte{1}, []byte{0}

func buildTemplate(attributes []attribute) (template structure) {
	for _, a := range attributes {
		template = append(template, a.kind, a.value, len(a.value))
	}
	return template
}

func buildMechanism(kind int, parameter []byte) structure {
	return structure{kind, parameter, len(parameter)}
}

func (m *module) openSession(slot ulong, flags int) (session, error) {
	handle := encodeUlong(0)
	err := m.callFunction(functionOpenSession, slot, ckfSerialSession|flags, nullPointer, nullPointer, handle)
	return session{m, decodeUlong(handle)}, err
}

// findObjects returns up to two objects, which is enough to detect an ambiguous template.
func (s session) findObjects(class ulong, attributes []attribute) ([]ulong, error) {
	const maxCount = 2
	attributes = append([]attribute{{ckaClass, encodeUlong(class)}}, attributes...)
	if err := s.module.callFunction(functionFindObjectsInit, s.handle, buildTemplate(attributes), len(attributes)); err != nil {
		return nil, err
	}
	objects, count := make([]byte, maxCount*ulongBytes), encodeUlong(0)
	err := s.module.callFunction(functionFindObjects, s.handle, objects, maxCount, count)
	return decodeUlongs(objects, count), cmp.Or(err, s.module.callFunction(functionFindObjectsFinal, s.handle))
}

func (s session) readAttribute(object ulong, kind int) ([]byte, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	value := make([]byte, maxAttributeBytes)
	template := buildTemplate([]attribute{{kind, value}}).encodeFields(&pinner)
	if err := s.module.callFunction(functionGetAttributeValue, s.handle, object, template, 1); err != nil {
		return nil, fmt.Errorf("attribute 0x%x: %w", kind, err)
	}
	return bytes.Clone(value[:min(decodeUlong(template[ulongBytes+pointerBytes:]), maxAttributeBytes)]), nil
}

func (s session) signMessage(key ulong, message []byte) ([]byte, error) {
	if err := s.module.callFunction(functionSignInit, s.handle, buildMechanism(ckmEdDSA, nil), key); err != nil {
		return nil, err
	}
	signature := make([]byte, len(ed25519.Signature{}))
	length := encodeUlong(ulong(len(signature)))
	err := s.module.callFunction(functionSign, s.handle, message, len(message), signature, length)
	return signature[:min(decodeUlong(length), ulong(len(signature)))], err
}

// deriveSecret returns the X25519 result for remoteKey, through a session object.
func (s session) deriveSecret(key ulong, remoteKey []byte) ([]byte, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	parameter := structure{ckdNull, 0, nullPointer, len(remoteKey), remoteKey}.encodeFields(&pinner)
	attributes := []attribute{
		{ckaClass, encodeUlong(ckoSecretKey)}, {ckaKeyType, encodeUlong(ckkGenericSecret)}, {ckaValueLen, encodeUlong(keyBytes)},
		{ckaToken, falseValue}, {ckaSensitive, falseValue}, {ckaExtractable, trueValue},
	}
	object := encodeUlong(0)
	err := s.module.callFunction(functionDeriveKey, s.handle, buildMechanism(ckmECDH1Derive, parameter), key,
		buildTemplate(attributes), len(attributes), object)
	if err != nil {
		return nil, err
	}
	secret, err := s.readAttribute(decodeUlong(object), ckaValue)
	return secret, cmp.Or(err, s.module.callFunction(functionDestroyObject, s.handle, decodeUlong(object)))
}
