// The stream of decisions and fills over HTTP: a page for each request.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "console/http.h"
#include "console/live_file.h"

namespace headroom::operate {
class Stream;
}

namespace headroom::console {

// For many threads at once.
class Streams {
public:
    // Fewer than the server's connections, so that readers can't keep operators out.
    static constexpr std::size_t readers_max = 32;

    explicit Streams(const LiveFile& live);
    ~Streams();

    HttpResponse serve(const HttpRequest& request);

private:
    using Query = std::map<std::string, std::string>;

    HttpResponse next_page(const Query& query, Duration patience);
    std::unique_ptr<operate::Stream> take_idle(const Query& query);

    const LiveFile& live_;
    std::atomic<std::size_t> readers_ = 0;
    std::mutex mutex_;
    // A reader that comes back with its cursor finds its connections, and what they read ahead.
    std::list<std::unique_ptr<operate::Stream>> idle_;
};

}  // namespace headroom::console
