// Package owneronly closes files and folders to other accounts.
package owneronly
