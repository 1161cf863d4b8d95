"""Saves random files and checks each read against a record of what was confirmed.

    writer.py write RECORD FOLDER          through a mount, until RECORD.stop exists
    writer.py write RECORD PATH COMMAND... by the command's put, cat and rm
    writer.py check RECORD FOLDER          compares a copy of the directory with the record

A file may hold its last confirmed contents, or those of any later attempt. A wrong answer is printed, with exit code 1.
"""
import hashlib, os, random, subprocess, sys, time

mode, record, folder, *command = sys.argv[1:]
NAMES = [f"f{i}" for i in range(12)]
allowed = {name: {"absent"} for name in NAMES}


def digest(data):
    return "absent" if data is None else hashlib.sha256(data).hexdigest()


def learn(word, name, state):
    allowed[name] = allowed[name] | {state} if word == "tried" else {state}


def note(word, name, data):
    learn(word, name, digest(data))
    with open(record, "a") as f:
        print(word, name, digest(data), file=f)


def run(*args, stdin=b""):
    done = subprocess.run([*command, *args], input=stdin, capture_output=True)
    if done.returncode == 4:
        sys.exit(f"{folder}: honest servers are accused: {done.stderr}")
    if b"no such file" in done.stderr:
        raise FileNotFoundError(done.stderr)
    if done.returncode:
        raise OSError(done.stderr)
    return done.stdout


def read(name):
    """Returns the file's checked contents, or None if there is none."""
    try:
        if command:
            data = run("cat", f"{folder}/{name}")
        else:
            with open(name, "rb", opener=opener) as f:
                data = f.read()
    except FileNotFoundError:
        data = None
    if digest(data) not in allowed[name]:
        sys.exit(f"{folder}/{name} is {digest(data)}, and not one of {allowed[name]}")
    return data


def opener(name, flags):
    return os.open(name, flags, 0o644, dir_fd=directory)


def write(name, how, offset, data):
    with open(name, how, buffering=0, opener=opener) as f:
        f.seek(offset)
        f.write(data)


def change(name, old):
    path = f"{folder}/{name}"
    kind = "replace" if old is None else random.choice(["replace", "edit", "edit", "edit", "append", "append", "remove"])
    data = random.randbytes(random.choice([1, 300, 5000, 70_000, 2_500_000] if kind == "replace" else [1, 300, 20_000]))
    offset = random.randrange(len(old) + 40_000) if kind == "edit" else len(old or b"")
    if kind == "remove":
        new = None
    elif kind == "replace":
        new = data
    else:
        new = old[:offset].ljust(offset, b"\0") + data + old[offset + len(data):]
    note("tried", name, new)
    if command:
        run("rm", path) if new is None else run("put", "-", path, stdin=new)
    elif kind == "remove":
        os.unlink(name, dir_fd=directory)
    elif kind == "replace":
        write("new", "wb", 0, data)
        os.rename("new", name, src_dir_fd=directory, dst_dir_fd=directory)
    else:
        write(name, "ab" if kind == "append" else "r+b", offset, data)
    note("saved", name, new)


if os.path.exists(record):
    for line in open(record):
        learn(*line.split())
# An open directory cannot become the folder beneath a mount that has ended.
directory = None if command else os.open(folder, os.O_RDONLY)
if mode == "check":
    for name in NAMES:
        read(name)
    sys.exit()
while not os.path.exists(record + ".stop"):
    name = random.choice(NAMES)
    try:
        change(name, read(name))
    except OSError as e:
        print(f"{folder}/{name}: {e}", file=sys.stderr)
        time.sleep(0.2)
