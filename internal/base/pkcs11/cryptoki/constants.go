package cryptoki

import "fmt"

// function is an index in CK_FUNCTION_LIST, with its name.
type function struct {
	index int
	name  string
}

var (
	functionInitialize        = function{0, "C_Initialize"}
	functionFinalize          = function{1, "C_Finalize"}
	functionGetInfo           = function{2, "C_GetInfo"}
	functionGetSlotList       = function{4, "C_GetSlotList"}
	functionGetSlotInfo       = function{5, "C_GetSlotInfo"}
	functionGetTokenInfo      = function{6, "C_GetTokenInfo"}
	functionOpenSession       = function{12, "C_OpenSession"}
	functionLogin             = function{18, "C_Login"}
	functionDestroyObject     = function{22, "C_DestroyObject"}
	functionGetAttributeValue = function{24, "C_GetAttributeValue"}
	functionFindObjectsInit   = function{26, "C_FindObjectsInit"}
	functionFindObjects       = function{27, "C_FindObjects"}
	functionFindObjectsFinal  = function{28, "C_FindObjectsFinal"}
	functionSignInit          = function{42, "C_SignInit"}
	functionSign              = function{43, "C_Sign"}
	functionGenerateKeyPair   = function{59, "C_GenerateKeyPair"}
	functionDeriveKey         = function{62, "C_DeriveKey"}
)

// The constants have the names and values of PKCS #11 3.0.
const (
	functionCount = 68

	ckfOSLockingOK                 = 0x2
	ckfRWSession                   = 0x2
	ckfSerialSession               = 0x4
	ckfLoginRequired               = 0x4
	ckfProtectedAuthenticationPath = 0x100
	ckfTokenInitialized            = 0x400
	ckfUserPINFinalTry             = 0x20000
	ckfUserPINLocked               = 0x40000

	ckuUser = 1
	ckdNull = 1

	ckoPublicKey     = 2
	ckoPrivateKey    = 3
	ckoSecretKey     = 4
	ckkGenericSecret = 0x10

	ckaClass       = 0x0
	ckaToken       = 0x1
	ckaPrivate     = 0x2
	ckaLabel       = 0x3
	ckaValue       = 0x11
	ckaKeyType     = 0x100
	ckaID          = 0x102
	ckaSensitive   = 0x103
	ckaSign        = 0x108
	ckaDerive      = 0x10c
	ckaValueLen    = 0x161
	ckaExtractable = 0x162
	ckaECParams    = 0x180
	ckaECPoint     = 0x181

	ckmECDH1Derive            = 0x1050
	ckmECEdwardsKeyPairGen    = 0x1055
	ckmECMontgomeryKeyPairGen = 0x1056
	ckmEdDSA                  = 0x1057
)

// returnValue is a CK_RV other than CKR_OK.
type returnValue uint32

const (
	ckrCantLock            returnValue = 0xa
	ckrDataLenRange        returnValue = 0x21
	ckrMechanismInvalid    returnValue = 0x70
	ckrPINIncorrect        returnValue = 0xa0
	ckrPINInvalid          returnValue = 0xa1
	ckrPINLenRange         returnValue = 0xa2
	ckrUserAlreadyLoggedIn returnValue = 0x100
)

var returnValueNames = map[returnValue]string{
	0x2: "HOST_MEMORY", 0x3: "SLOT_ID_INVALID", 0x5: "GENERAL_ERROR", 0x6: "FUNCTION_FAILED", 0x7: "ARGUMENTS_BAD",
	0x11: "ATTRIBUTE_SENSITIVE", 0x12: "ATTRIBUTE_TYPE_INVALID", 0x13: "ATTRIBUTE_VALUE_INVALID",
	0x30: "DEVICE_ERROR", 0x31: "DEVICE_MEMORY", 0x32: "DEVICE_REMOVED", 0x54: "FUNCTION_NOT_SUPPORTED",
	0x60: "KEY_HANDLE_INVALID", 0x63: "KEY_TYPE_INCONSISTENT", 0x68: "KEY_FUNCTION_NOT_PERMITTED",
	ckrMechanismInvalid: "MECHANISM_INVALID", 0x71: "MECHANISM_PARAM_INVALID", 0x82: "OBJECT_HANDLE_INVALID",
	0xa3: "PIN_EXPIRED", 0xa4: "PIN_LOCKED", 0xb0: "SESSION_CLOSED", 0xb1: "SESSION_COUNT", 0xb3: "SESSION_HANDLE_INVALID",
	0xd0: "TEMPLATE_INCOMPLETE", 0xd1: "TEMPLATE_INCONSISTENT", 0xe0: "TOKEN_NOT_PRESENT", 0xe1: "TOKEN_NOT_RECOGNIZED",
	0xe2: "TOKEN_WRITE_PROTECTED", 0x101: "USER_NOT_LOGGED_IN", 0x102: "USER_PIN_NOT_INITIALIZED", 0x140: "CURVE_NOT_SUPPORTED",
}

func (r returnValue) Error() string {
	if name, isKnown := returnValueNames[r]; isKnown {
		return "CKR_" + name
	}
	return fmt.Sprintf("CK_RV 0x%x", uint32(r))
}
