// The stream of decisions and fills, for a tool that may block. See docs/stream.md.
#pragma once

#include "operate/session.h"
#include "stream/merger.h"

namespace headroom::operate {

class StreamText;

// One thread at a time. After a failure, open another at the last cursor.
class Stream {
public:
    using Options = std::map<std::string, std::string>;  // `from`, `only` and `part`.

    static Result<std::unique_ptr<Stream>> open(Session session, const Options& options);
    ~Stream();

    // Gives the sink a page of records, or waits a few milliseconds for one.
    Result<> turn(stream::Sink& sink);
    // Only the line with the cursor at which it begins.
    Result<std::string> first_page();
    // Lines of JSON, of which the last has the cursor. It waits up to `patience` for any other.
    Result<std::string> next_page(Duration patience);
    // Its last page has just ended where these options begin.
    [[nodiscard]] bool is_at(const Options& options) const;
    [[nodiscard]] const std::string& cursor() const { return cursor_; }  // Of the last page.
    [[nodiscard]] bool is_of_another_history() const { return merger_.is_of_another_history(); }
    [[nodiscard]] bool has_caught_up() const { return merger_.has_caught_up(); }
    // A keeper's words, if it takes this stream's key no longer.
    [[nodiscard]] std::string refusal();
    Session& session() { return session_; }

private:
    Stream(Session session, runtime::Client client, stream::Cursor cursor, stream::Start start);
    Result<std::string> end_page();

    Session session_;  // It asks for names, and would drop the keepers' replies meanwhile.
    runtime::Client client_;
    stream::Merger merger_;
    std::unique_ptr<StreamText> text_;
    std::string cursor_;  // Of the last page,
    Instant paged_at_;    // which ended then.
    Duration stuck_for_{};
};

enum class Following : std::uint8_t { for_ever, to_the_present };

// Writes the pages to the standard output, or adds them to a file. That is first cut back to its
// last cursor, from which the stream then goes on.
Result<> copy_stream(Session session, Stream::Options options, const config::Path& file,
                     Following following);

}  // namespace headroom::operate
