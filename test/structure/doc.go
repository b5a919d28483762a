// Package structure holds only tests. They keep the packages to the rules of docs/architecture.md.
package structure
