#!/bin/bash
# In bash, zsh and fish, Tab completes a plain name, and runs nothing: neither a name that it finds, nor one that
# is on the line already, quoted or not. It needs bash-completion, zsh, fish and python3.
. "$(dirname "$0")/lib.bash"
for tool in zsh fish python3; do command -v $tool >/dev/null || exit 2; done
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
for name in /plain/report '/docs/a`touch${IFS}ran`-1' '/docs/a`touch${IFS}ran`-2' '/docs/a(touch ran)' '/docs/a;touch ran;'; do
  echo x | as bob put - "$name" || exit 2
done
mkdir $T/bin $T/work; ln -s "$FG" $T/bin/forkguard; cd $T/work
export PATH=$T/bin:$PATH FORKGUARD_HOME=$C/users/alice HOME=$T TERM=dumb
cat >$T/type.py <<'END'
import os, pty, select, sys, time
shell, setup = sys.argv[1].split(), sys.argv[2]
pid, tty = pty.fork()
if pid == 0:
    os.execvp(shell[0], shell)

def enter(keys):
    """Types keys, and then a line whose output shows that the shell has dealt with them."""
    os.write(tty, keys.encode() + b"echo dealt'-'with\n")
    seen, deadline = b"", time.time() + 60
    while b"dealt-with" not in seen:
        if time.time() > deadline:
            sys.exit(f"no answer to {keys!r}: {seen!r}")
        if select.select([tty], [], [], 1)[0]:
            seen += os.read(tty, 65536)
    return seen

enter(setup + "; ")
# Completion gives up on servers that take a second, as they can on a busy machine.
if not any(b"/plain/report" in enter("forkguard stat /plain/r\t; ") for _ in range(20)):
    sys.exit("a plain name was not completed")
if b"--recursive" not in enter("forkguard rm --recur\t; ") or b"bash" not in enter("forkguard completion \t\t; "):
    sys.exit("a flag or an argument was not completed")
for line in ["cat /docs/", "cat /docs/a", "put 'a(touch ran)' /docs/", "put 'a;touch ran;' /docs/", "cat /docs/a`touch ran` /docs/", "cat $(touch ran) /docs/"]:
    enter("forkguard " + line + "\t\t\x15")
os.write(tty, b"exit\n")
END
try() {
  python3 $T/type.py "$@" || exit 1
  [ -z "$(ls)" ] || { echo "$1 ran a name"; exit 1; }
}
try 'bash --norc -i' '. /usr/share/bash-completion/bash_completion; . <(forkguard completion bash)'
try 'zsh -f -i' 'bindkey -e; autoload compinit; compinit -u -D; . <(forkguard completion zsh)'
try 'fish --no-config -i' 'forkguard completion fish | source'
exit 0
