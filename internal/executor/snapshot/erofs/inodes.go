package erofs

// An Inode is a file or symbolic link of an image. Number is what stat reports.
type Inode struct {
	Path   string
	Number uint32
}

// ListInodes returns the files and symbolic links of the image.
func (l *Layout) ListInodes() []Inode {
	inodes := make([]Inode, len(l.files))
	for index, file := range l.files {
		inodes[index] = Inode{file.path, uint32(l.getNid(file.offset - inodeSize))}
	}
	return inodes
}
