// Command generator writes the assembly of package simd. It is a separate module so that avo
// is not a dependency of the product. Run it with "go generate" in the parent directory.
package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

const (
	laneCount   = 8
	vectorBytes = 8 * laneCount
)

func main() {
	ConstraintExpr("amd64,!purego")
	generateFieldKernels()
	generatePointKernels()
	generateTransposeKernels()
	generateSHA512Kernel()
	Generate()
}

// generateKernel emits one function. Its Go declaration, which go vet checks against parameters,
// is in kernels_amd64.go; here every pointer is a *byte. The function branches to its body
// in narrowKernels, if it has one, unless the variable UsesIFMA is set.
func generateKernel(name, parameters string, emitBody func()) {
	TEXT(name, 0, "func"+parameters)
	emitNarrowBody := narrowKernels[name]
	if emitNarrowBody != nil {
		CMPB(NewDataAddr(Symbol{Name: "·UsesIFMA"}, 0), Imm(0))
		JEQ(LabelRef("avx2"))
	}
	emitBody()
	VZEROUPPER()
	RET()
	if emitNarrowBody != nil {
		Label("avx2")
		emitNarrowBody(newNarrowStack())
		VZEROUPPER()
		RET()
	}
}

func loadPointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

func loadMask(parameter string) Register {
	mask := K()
	KMOVB(Load(Param(parameter), GP32()), mask)
	return mask
}

func storeMask(mask Register, result string) {
	value := GP32()
	KMOVB(mask, value)
	Store(value.As8(), Return(result))
}

var loopCount int

// emitLoop repeats emitBody's instructions count times. The register count is positive.
func emitLoop(count Register, emitBody func()) {
	loopCount++
	label := fmt.Sprint("loop", loopCount)
	Label(label)
	emitBody()
	DECQ(count)
	JNZ(LabelRef(label))
}

// emit appends a new destination register to operands, emits instruction and returns that register.
func emit(instruction func(...Op), operands ...Op) Op {
	destination := ZMM()
	instruction(append(operands, destination)...)
	return destination
}

func emitZero() Op {
	zero := ZMM()
	instruction, err := x86.VPXORQ(zero, zero, zero)
	if err != nil {
		panic(err)
	}
	// avo does not know this zeroing idiom and would keep the register live from the start of the function.
	instruction.CancellingInputs = true
	Instruction(instruction)
	return zero
}

// loadVector returns operand in a register.
func loadVector(operand Op) Op {
	if IsMem(operand) {
		return emit(VMOVDQU64, operand)
	}
	return operand
}

var constants = map[uint64]Mem{}

// getConstant returns a read-only vector with value in every lane.
func getConstant(value uint64) Mem {
	if _, found := constants[value]; !found {
		constants[value] = GLOBL("constant"+U64(value).Asm()[1:], RODATA|NOPTR)
		for lane := range laneCount {
			DATA(8*lane, U64(value))
		}
	}
	return constants[value]
}
