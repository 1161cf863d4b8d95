package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"slices"
	"strings"
)

// A mutant is one clause of a condition, and the constant that takes it away.
type mutant struct {
	file, function, clause string
	line, start, end       int
	value                  bool
}

// name stays the same when lines move.
func (m mutant) name() string { return fmt.Sprintf("%s %s: %s", m.file, m.function, m.clause) }

// A finder gathers the mutants of one file.
type finder struct {
	file, function string
	source         []byte
	fset           *token.FileSet
	found          []mutant
	taken          map[ast.Expr]bool
}

// find returns a file's mutants, in order, in the functions whose names start
// with prefix. A method's name starts with that of its type.
func find(file, prefix string) (source []byte, _ []mutant, err error) {
	if source, err = os.ReadFile(file); err != nil {
		return nil, nil, err
	}
	f := &finder{file: file, source: source, fset: token.NewFileSet(), taken: map[ast.Expr]bool{}}
	tree, err := parser.ParseFile(f.fset, file, source, 0)
	if err != nil {
		return nil, nil, err
	}
	for _, d := range tree.Decls {
		if fn, ok := d.(*ast.FuncDecl); ok {
			if f.function = fn.Name.Name; fn.Recv != nil {
				f.function = strings.TrimPrefix(f.text(fn.Recv.List[0].Type), "*") + "." + f.function
			}
			if strings.HasPrefix(f.function, prefix) {
				ast.Inspect(fn, f.visit)
			}
		}
	}
	slices.SortFunc(f.found, func(a, b mutant) int { return cmp.Compare(a.start, b.start) })
	return source, f.found, nil
}

func (f *finder) offset(p token.Pos) int { return f.fset.Position(p).Offset }

func (f *finder) text(n ast.Node) string {
	return strings.Join(strings.Fields(string(f.source[f.offset(n.Pos()):f.offset(n.End())])), " ")
}

// visit takes every branch to be a check that can be skipped, and every
// comparison that is returned to be one that can always pass.
func (f *finder) visit(n ast.Node) bool {
	switch n := n.(type) {
	case *ast.IfStmt:
		f.clauses(n.Cond, false)
	case *ast.SwitchStmt:
		for _, c := range n.Body.List {
			for _, cond := range c.(*ast.CaseClause).List {
				if n.Tag == nil {
					f.clauses(cond, false)
				}
			}
		}
	case *ast.ReturnStmt:
		for _, result := range n.Results {
			if b, ok := result.(*ast.BinaryExpr); ok && b.Op.Precedence() == token.EQL.Precedence() {
				f.clauses(b, true)
			}
		}
	case *ast.BinaryExpr:
		if n.Op == token.LAND || n.Op == token.LOR {
			f.clauses(n, false)
		}
	}
	return true
}

// clauses adds a mutant for each clause of a condition. In "a || b" a clause
// becomes false, and in "a && b" true: either way the other decides alone.
func (f *finder) clauses(e ast.Expr, value bool) {
	if e = ast.Unparen(e); f.taken[e] {
		return
	}
	f.taken[e] = true
	if b, ok := e.(*ast.BinaryExpr); ok && (b.Op == token.LAND || b.Op == token.LOR) {
		f.clauses(b.X, b.Op == token.LAND)
		f.clauses(b.Y, b.Op == token.LAND)
		return
	}
	f.found = append(f.found, mutant{f.file, f.function, f.text(e), f.fset.Position(e.Pos()).Line, f.offset(e.Pos()), f.offset(e.End()), value})
}

// instrument returns source in which each mutant is switched on by its number,
// counting from first. So one build serves for all of them.
func instrument(source []byte, mutants []mutant, first int) []byte {
	before, after := map[int]string{}, map[int]string{}
	for i, m := range mutants {
		guard := map[bool]string{true: "(mutant == %d || ", false: "(mutant != %d && "}[m.value]
		before[m.start] += fmt.Sprintf(guard, first+i)
		after[m.end] += ")"
	}
	var out []byte
	for i, b := range source {
		out = append(append(out, after[i]+before[i]...), b)
	}
	return out
}

// switchFile is added to each package.
const switchFile = `package %s

import ("os"; "strconv")

var mutant, _ = strconv.Atoi(os.Getenv("MUTANT"))
`
