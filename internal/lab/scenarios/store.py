"""store.py PORT [ADDRESS]: a correct object store in memory, with as much of S3 as nodes use. It checks no keys, and has versioning unless NO_VERSIONING is set."""
import email.utils, http.server, os, sys, threading, time, urllib.parse, uuid

# Each key's versions, newest first, as (id, data, entry, time). A delete marker's data is None.
objects, lock = {}, threading.Lock()
is_versioned = not os.environ.get("NO_VERSIONING")


def add(key, data, entry):
    if is_versioned:
        objects.setdefault(key, []).insert(0, (uuid.uuid4().hex, data, entry, time.time()))
    else:
        objects[key] = [] if data is None else [("null", data, entry, time.time())]


def is_there(key):
    return bool(objects.get(key)) and objects[key][0][1] is not None


def row(kind, key, version):
    id, data, _, made = version
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(made))
    kind = "DeleteMarker" if data is None else kind
    return f"<{kind}><Key>{key}</Key><VersionId>{id}</VersionId><LastModified>{date}</LastModified><Size>{len(data or b'')}</Size></{kind}>"


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with lock:
            status, data, headers = self.answer(body)
        self.send_response(status)
        for name, value in {"ETag": '"0"', "Content-Length": len(data), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(data)

    def answer(self, body):
        url = urllib.parse.urlparse(self.path)
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        key = url.path.removeprefix("/bucket").lstrip("/")
        source = urllib.parse.unquote(self.headers.get("X-Amz-Copy-Source", "")).partition("bucket/")[2]
        if "versioning" in query:
            return 200, b"<VersioningConfiguration>%s</VersioningConfiguration>" % (b"<Status>Enabled</Status>" if is_versioned else b""), {}
        if not key:
            after = query.get("start-after", query.get("key-marker", ""))
            keys = sorted(k for k in objects if k.startswith(query.get("prefix", "")) and k > after)
            if "versions" in query:
                rows = "".join(row("Version", k, v) for k in keys for v in objects[k])
                return 200, f"<ListVersionsResult>{rows}</ListVersionsResult>".encode(), {}
            rows = "".join(row("Contents", k, objects[k][0]) for k in keys if is_there(k))
            return 200, f"<ListBucketResult>{rows}</ListBucketResult>".encode(), {}
        if self.command == "DELETE":
            if "versionId" in query:
                objects[key] = [v for v in objects.get(key, []) if v[0] != query["versionId"]]
            else:
                add(key, None, "")
            return 204, b"", {}
        if self.command == "PUT" and not source:
            add(key, body, self.headers.get("X-Amz-Meta-Entry", ""))
            return 200, b"", {}
        if not is_there(source or key):
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        id, data, entry, made = objects[source or key][0]
        if source:
            add(key, data, entry)
            return 200, b'<CopyObjectResult><ETag>"0"</ETag></CopyObjectResult>', {}
        return 200, data, {"Last-Modified": email.utils.formatdate(made, usegmt=True), "X-Amz-Meta-Entry": entry, "X-Amz-Version-Id": id}

    do_GET = do_HEAD = do_PUT = do_DELETE = serve

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer((sys.argv[2] if sys.argv[2:] else "127.0.0.1", int(sys.argv[1])), Store).serve_forever()
