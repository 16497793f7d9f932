package mountrefs

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// maxMountCount bounds the program's loop. Further mounts are not counted.
const maxMountCount = 1024

// internalNamespace is the kernel's MNT_NS_INTERNAL, which marks the private mount that an overlay makes of each layer.
const internalNamespace = -int32(unix.EINVAL)

// programContext has the program's argument, and its results.
type programContext struct {
	Descriptor                                           uint64
	Device, ReferenceCount, CopyCount, IDSum, LayerCount uint64
}

// A layout finds the offsets of the kernel's fields, and collects the errors.
type layout struct {
	types *btf.Spec
	err   error
}

// getOffset returns the offset of the field at path in the structure typeName.
func (l *layout) getOffset(typeName string, path ...string) int32 {
	var structure *btf.Struct
	if err := l.types.TypeByName(typeName, &structure); err != nil {
		l.err = errors.Join(l.err, err)
		return 0
	}
	offset, isFound := findField(structure, path)
	if !isFound {
		l.err = errors.Join(l.err, fmt.Errorf("the kernel's struct %s has no field %q", typeName, path))
	}
	return offset
}

func findField(parent btf.Type, path []string) (offset int32, isFound bool) {
	if len(path) == 0 {
		return 0, true
	}
	var members []btf.Member
	switch parent := btf.UnderlyingType(parent).(type) {
	case *btf.Struct:
		members = parent.Members
	case *btf.Union:
		members = parent.Members
	}
	for _, member := range members {
		switch member.Name {
		case path[0]:
			offset, isFound = findField(member.Type, path[1:])
		case "":
			offset, isFound = findField(member.Type, path)
		}
		if isFound {
			return offset + int32(member.Offset.Bytes()), true
		}
	}
	return 0, false
}

// getMountLinks returns the offset in struct mount at which the superblock's list points, and that of the next element's address.
func (l *layout) getMountLinks() (element, next int32) {
	probe := layout{types: l.types}
	if next := probe.getOffset("mount", "mnt_next_for_sb"); probe.err == nil { // Since Linux 6.18.
		return 0, next
	}
	element = l.getOffset("mount", "mnt_instance")
	return element, element
}

// assembleProgram returns the equivalent of this, in which each failed read gives 0:
//
//	own = real_mount(current->files->fdt->fd[Descriptor]->f_path.mnt)
//	Device, ReferenceCount = own->mnt.mnt_sb->s_dev, own->mnt.mnt_root->d_lockref.count
//	for each m in own->mnt.mnt_sb->s_mounts:
//		if m->mnt_ns == MNT_NS_INTERNAL: LayerCount++
//		if m has own's mnt_mountpoint and mnt_root: CopyCount++, IDSum += m->mnt_id_unique
func assembleProgram(types *btf.Spec) (asm.Instructions, error) {
	const (
		context, current, counter = asm.R6, asm.R7, asm.R8
		// The stack has the result of a read, and three addresses.
		resultSlot, mountPointSlot, rootSlot, headSlot = -8, -16, -24, -32
	)
	var fields programContext
	var program asm.Instructions
	emit := func(instructions ...asm.Instruction) { program = append(program, instructions...) }
	// read sets R0 to the value at base+offset.
	read := func(base asm.Register, offset int32, size asm.Size) {
		emit(asm.Mov.Reg(asm.R3, base), asm.Add.Imm(asm.R3, offset), asm.Mov.Imm(asm.R2, int32(size.Sizeof())),
			asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, resultSlot), asm.FnProbeReadKernel.Call(), asm.LoadMem(asm.R0, asm.RFP, resultSlot, size))
	}
	addToResult := func(offset uintptr) {
		emit(asm.LoadMem(asm.R1, context, int16(offset), asm.DWord), asm.Add.Reg(asm.R1, asm.R0), asm.StoreMem(context, int16(offset), asm.R1, asm.DWord))
	}
	l := &layout{types: types}
	mountPoint, root, superblock := l.getOffset("mount", "mnt_mountpoint"), l.getOffset("mount", "mnt", "mnt_root"), l.getOffset("mount", "mnt", "mnt_sb")
	element, next := l.getMountLinks()

	emit(asm.Mov.Reg(context, asm.R1), asm.FnGetCurrentTask.Call())
	read(asm.R0, l.getOffset("task_struct", "files"), asm.DWord)
	read(asm.R0, l.getOffset("files_struct", "fdt"), asm.DWord)
	read(asm.R0, l.getOffset("fdtable", "fd"), asm.DWord)
	emit(asm.LoadMem(asm.R1, context, int16(unsafe.Offsetof(fields.Descriptor)), asm.DWord), asm.Mul.Imm(asm.R1, 8), asm.Add.Reg(asm.R0, asm.R1))
	read(asm.R0, 0, asm.DWord)
	read(asm.R0, l.getOffset("file", "f_path", "mnt"), asm.DWord)
	emit(asm.Mov.Reg(current, asm.R0), asm.Sub.Imm(current, l.getOffset("mount", "mnt")))

	read(current, mountPoint, asm.DWord)
	emit(asm.StoreMem(asm.RFP, mountPointSlot, asm.R0, asm.DWord))
	read(current, root, asm.DWord)
	emit(asm.StoreMem(asm.RFP, rootSlot, asm.R0, asm.DWord))
	read(asm.R0, l.getOffset("dentry", "d_lockref", "count"), asm.Word)
	addToResult(unsafe.Offsetof(fields.ReferenceCount))
	read(current, superblock, asm.DWord)
	emit(asm.Mov.Reg(current, asm.R0))
	read(current, l.getOffset("super_block", "s_dev"), asm.Word)
	addToResult(unsafe.Offsetof(fields.Device))
	emit(asm.Add.Imm(current, l.getOffset("super_block", "s_mounts")), asm.StoreMem(asm.RFP, headSlot, current, asm.DWord), asm.Mov.Imm(counter, 0))
	read(current, 0, asm.DWord)

	// R0 is the next element. The list ends with 0 or with its head.
	emit(asm.JEq.Imm(asm.R0, 0, "exit").WithSymbol("loop"), asm.LoadMem(asm.R1, asm.RFP, headSlot, asm.DWord), asm.JEq.Reg(asm.R0, asm.R1, "exit"),
		asm.Mov.Reg(current, asm.R0), asm.Sub.Imm(current, element))
	read(current, l.getOffset("mount", "mnt_ns"), asm.DWord)
	// R0 becomes 1 if it is internalNamespace, and otherwise 0. A branch here would add to the paths that the verifier explores.
	emit(asm.Sub.Imm(asm.R0, internalNamespace), asm.Mov.Reg(asm.R1, asm.R0), asm.Neg.Imm(asm.R1, 0), asm.Or.Reg(asm.R0, asm.R1),
		asm.RSh.Imm(asm.R0, 63), asm.Xor.Imm(asm.R0, 1))
	addToResult(unsafe.Offsetof(fields.LayerCount))
	read(current, mountPoint, asm.DWord)
	emit(asm.LoadMem(asm.R1, asm.RFP, mountPointSlot, asm.DWord), asm.JNE.Reg(asm.R0, asm.R1, "next"))
	read(current, root, asm.DWord)
	emit(asm.LoadMem(asm.R1, asm.RFP, rootSlot, asm.DWord), asm.JNE.Reg(asm.R0, asm.R1, "next"), asm.Mov.Imm(asm.R0, 1))
	addToResult(unsafe.Offsetof(fields.CopyCount))
	read(current, l.getOffset("mount", "mnt_id_unique"), asm.DWord)
	addToResult(unsafe.Offsetof(fields.IDSum))
	emit(asm.Add.Imm(counter, 1).WithSymbol("next"))
	read(current, next, asm.DWord)
	emit(asm.JLT.Imm(counter, maxMountCount, "loop"), asm.Mov.Imm(asm.R0, 0).WithSymbol("exit"), asm.Return())
	return program, l.err
}
