package fileid

// A Stat is what a system says of a file beyond fs.FileInfo. What it does not say is zero.
type Stat struct {
	Device, Inode uint64
	Links         uint64
	ChangeTime    int64 // in nanoseconds
	IsAnothers    bool  // another account owns it
	HasNoBlocks   bool
}

// Writers says whether any program has a file open for writing.
type Writers uint8

const (
	MaybeWriters Writers = iota // the system does not say
	NoWriters
	HasWriters
)
