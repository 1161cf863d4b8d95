#!/bin/bash
# A shell writes staging/f over a quota, and sees no error. The rename of staging must fail.
# CONTROL=1 renames the file itself.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob; mkdir $T/alice/q && as alice quota set --bytes 100000 /q >/dev/null || exit 2
py <<'PY'
os.mkdir(A + "/q/staging")
subprocess.run(["bash", "-c", 'printf %0200000d 1 >"$0"', A + "/q/staging/f"], check=True)
try:
    if CONTROL: os.mkdir(A + "/q/release"); os.rename(A + "/q/staging/f", A + "/q/release/f")
    else: os.rename(A + "/q/staging", A + "/q/release")
except OSError: sys.exit(0)
bug("every step succeeded, and release/f has", len(read(B + "/q/release/f")), "of 200000 bytes")
PY
