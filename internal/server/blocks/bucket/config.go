package bucket

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Config names a bucket that exists.
type Config struct {
	Endpoint             string // such as https://s3.example.com
	Region               string // may be empty
	Bucket               string
	Prefix               string // of every key; each file system needs its own
	AccessKey, SecretKey string
	SessionToken         string // goes with temporary keys
}

// maxPrefix leaves room for the longest name under it, as a key may have 1,024 bytes.
const maxPrefix = 848

// trimmed drops the line end that a key from a file may have.
func (c Config) trimmed() Config {
	c.AccessKey = strings.TrimSpace(c.AccessKey)
	c.SecretKey = strings.TrimSpace(c.SecretKey)
	c.SessionToken = strings.TrimSpace(c.SessionToken)
	return c
}

// check refuses the settings with which no request could be sent, since that would pass for an outage.
func (c Config) check() error {
	if c.Bucket == "" {
		return errors.New("the S3 bucket must be named")
	}
	if s3utils.CheckValidBucketName(c.Bucket) != nil || strings.Contains(c.Bucket, "::") {
		return fmt.Errorf("%q cannot be the name of an S3 bucket: give the name alone, such as \"team\", and any folder as the prefix", c.Bucket)
	}
	if len(c.Prefix) > maxPrefix || strings.ContainsRune(c.Prefix, 0) {
		return fmt.Errorf("the S3 prefix can have at most %d bytes, and no NUL", maxPrefix)
	}
	isUnseen := func(r rune) bool { return !unicode.IsPrint(r) }
	if strings.ContainsFunc(c.Region, isUnseen) || strings.ContainsAny(c.Region, "/ ") {
		return fmt.Errorf("the S3 region must look like eu-west-1, not %q", c.Region)
	}
	switch {
	case strings.ContainsFunc(c.AccessKey, isUnseen):
		return errors.New("the access key (AWS_ACCESS_KEY_ID) has a line break or an invisible character in it")
	case strings.ContainsFunc(c.SecretKey, isUnseen):
		return errors.New("the secret key (AWS_SECRET_ACCESS_KEY) has a line break or an invisible character in it")
	case strings.ContainsFunc(c.SessionToken, isUnseen):
		return errors.New("the session token (AWS_SESSION_TOKEN) has a line break or an invisible character in it")
	}
	return nil
}

func parseEndpoint(endpoint string) (*url.URL, error) {
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("the S3 endpoint must look like https://host[:port], not %q", endpoint)
	}
	if u.User != nil || strings.Trim(u.Path, "/") != "" || u.RawQuery != "" {
		return nil, fmt.Errorf("the S3 endpoint can have nothing but a host and a port, as in %s://%s", u.Scheme, u.Host)
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); u.Port() != "" && (err != nil || port == 0) {
		return nil, fmt.Errorf("the S3 endpoint's port must be from 1 to 65535, not %s", u.Port())
	}
	return u, nil
}
