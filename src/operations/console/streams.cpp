#include "console/streams.h"

#include "base/parse.h"
#include "operate/stream.h"

namespace headroom::console {
namespace {

// A console that stops waits for its requests.
constexpr int wait_s_max = 5;

}  // namespace

Streams::Streams(const LiveFile& live) : live_(live) {}

Streams::~Streams() = default;

HttpResponse Streams::serve(const HttpRequest& request) {
    Query query = request.query;
    // A large firm's cursor is too long for a request's line. A body that is called a form has been
    // read as one, too.
    if (request.method == "POST") {
        query.erase(request.body);
        query.try_emplace("from", request.body.substr(0, request.body.find_first_of("\r\n")));
    }
    const auto wait = query.extract("wait");
    const int wait_s = wait ? parse_number<int>(wait.mapped()).value_or(-1) : wait_s_max;
    if (wait_s < 0 || wait_s > wait_s_max)
        return error_response(400, fmt::format("'wait' is from 0 to {} seconds", wait_s_max));
    HttpResponse response =
        ++readers_ <= readers_max
            ? next_page(query, wait_s * 1s)
            : error_response(503, fmt::format("the stream has {} readers already", readers_max));
    --readers_;
    return response;
}

std::unique_ptr<operate::Stream> Streams::take_idle(const Query& query) {
    const std::lock_guard lock(mutex_);
    const auto found =
        std::ranges::find_if(idle_, [&](const auto& each) { return each->is_at(query); });
    if (found == idle_.end()) return nullptr;
    auto stream = std::move(*found);
    idle_.erase(found);
    return stream;
}

HttpResponse Streams::next_page(const Query& query, Duration patience) {
    auto stream = take_idle(query);
    if (!stream) {
        // With no directory, only the file tells of a keeper that was added.
        const config::ClusterFile known = live_.get();
        config::ClusterFile file = config::load(known.path).value_or(known);
        if (file.settings.topology.keepers <= known.settings.topology.keepers) file = known;
        auto session = operate::Session::open(file, live_.founding());
        if (!session) return error_response(503, session.error());
        auto opened = operate::Stream::open(std::move(*session), query);
        if (!opened) return error_response(400, opened.error());
        stream = std::move(*opened);
    }
    auto page = stream->next_page(patience);
    if (!page) return error_response(stream->is_of_another_history() ? 409 : 503, page.error());
    const std::lock_guard lock(mutex_);
    idle_.push_front(std::move(stream));
    if (idle_.size() > readers_max) idle_.pop_back();
    return {200, std::move(*page), "application/x-ndjson"};
}

}  // namespace headroom::console
