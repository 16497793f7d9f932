package erofs

// An Inode is an entry of an image. Number is what stat reports.
type Inode struct {
	Path   string
	Number uint32
}

// ListInodes returns the files and symbolic links of the image.
func (l *Layout) ListInodes() []Inode {
	inodes := make([]Inode, len(l.files))
	for index, file := range l.files {
		inodes[index] = Inode{file.path, uint32(file.nid)}
	}
	return inodes
}

// ListDirectoryInodes returns the directories of the image.
func (l *Layout) ListDirectoryInodes() []Inode { return l.directories }
