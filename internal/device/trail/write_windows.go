package trail

import (
	"cmp"
	"os"
)

func writeFileAt(path string, data []byte, offset int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	return cmp.Or(err, f.Close())
}
