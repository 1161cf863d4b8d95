"""store.py PORT [ADDRESS]: a correct object store in memory, with as much of S3 as nodes use. It checks no keys."""
import email.utils, http.server, sys, threading, time, urllib.parse

objects, lock = {}, threading.Lock()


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
            return 200, b"<VersioningConfiguration/>", {}
        if not key:
            keys = sorted(k for k in objects if k.startswith(query.get("prefix", "")) and k > query.get("start-after", ""))
            date = lambda k: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(objects[k][2]))
            rows = "".join(f"<Contents><Key>{k}</Key><LastModified>{date(k)}</LastModified><Size>{len(objects[k][0])}</Size></Contents>" for k in keys)
            return 200, f"<ListBucketResult>{rows}</ListBucketResult>".encode(), {}
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, b"", {}
        if self.command == "PUT" and not source:
            objects[key] = body, self.headers.get("X-Amz-Meta-Entry", ""), time.time()
            return 200, b"", {}
        if (source or key) not in objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        data, entry, made = objects[source or key]
        if source:
            objects[key] = data, entry, time.time()
            return 200, b'<CopyObjectResult><ETag>"0"</ETag></CopyObjectResult>', {}
        return 200, data, {"Last-Modified": email.utils.formatdate(made, usegmt=True), "X-Amz-Meta-Entry": entry}

    do_GET = do_HEAD = do_PUT = do_DELETE = serve

    def log_message(self, *_):
        pass


http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer((sys.argv[2] if sys.argv[2:] else "127.0.0.1", int(sys.argv[1])), Store).serve_forever()
