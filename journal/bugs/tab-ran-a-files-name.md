# Tab ran a file's name

Date: 2027-01-05. Status: current.

**How it showed.** Bob saved two files with a command in backquotes in their names. Alice pressed Tab twice in bash, and it ran.
In fish a name that was already on the line ran too, however well it was quoted. Names also reached the terminal raw in errors,
where one could forge an alarm.
A reviewer of the defences against hostile users found this bug at commit 17496af.

**The cause.** Cobra's scripts evaluate the line that has been typed so far. Bash puts the common start of several matches on that
line unquoted, and fish removes the quotes first. Only listings escaped control characters.

**The fix.** `forkguard completion` edits the scripts so that they pass the words on without evaluating them, and fails if an edit
no longer fits. Only paths of letters, digits and `/._-+,@` are offered. PowerShell's script, which evaluates the line too and
which nothing here can test, is no longer offered. Every error is printed with its control characters escaped.

**The test.** The scenarios `tab-completion-runs-a-name`, `tab-evaluates-nothing-on-the-line` (bash, zsh and fish) and
`a-name-forges-a-verdict`.

**The cost.** Names with spaces or other signs must be typed. A variable in `--home $DIR` is not expanded for completion; `~/` and
`FORKGUARD_HOME` work. An error of several lines is printed as one.

**Later.** PowerShell has a script again. Cobra's works on the line as text throughout, so it is our own, and passes on the words as PowerShell has parsed them. `TestPowerShellCompletesAndEvaluatesNothing` runs it.
