// An adapter for paper trading: its "venue" fills every order whole, at once, at its worst price.
// A real one writes each request to its venue in send(), and reports what comes back in poll().
//
// In cluster.toml, before the cluster's first start:
//
//     [nodes."exchange:0"]
//     command = "/path/to/example_paper_venue"
#include <headroom/adapter.h>

#include <iostream>

using namespace headroom::adapter;

class PaperVenue final : public Link {
public:
    explicit PaperVenue(Adapter& adapter) : adapter_(adapter) {}

    // No order rests here. One that is asked about was lost in a crash, and never traded.
    void send(const Request& request) override {
        if (request.ask != Ask::order) {
            return adapter_.report({.news = News::rejected, .id = request.id});
        }
        adapter_.report({.news = News::fill,
                         .id = request.id,
                         .quantity = request.quantity,
                         .price = request.price,
                         .trade = request.id});
    }

    void poll() override { adapter_.set_state(State::up); }

private:
    Adapter& adapter_;
};

int main(int count, char** arguments) {
    if (count != 3) return 2;
    try {
        Adapter adapter({.cluster_file = arguments[1],
                         .index = static_cast<std::uint32_t>(std::stoul(arguments[2]))});
        PaperVenue venue(adapter);
        adapter.run(venue);
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return 1;
    }
}
