// A list that only grows, with a name for each item, and which is cheap to copy.
//
// The reference files may list a million instruments, and a copy that takes a tenth of a second
// costs a shard its leader. So copies share the items that the list had when it was first copied,
// and each keeps its later ones to itself.
#pragma once

#include <atomic>
#include <boost/iterator/iterator_facade.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace headroom {

template <class Item>
class NamedList {
public:
    class Iterator
        : public boost::iterator_facade<Iterator, const Item, std::random_access_iterator_tag> {
    public:
        Iterator() = default;
        Iterator(const NamedList* list, std::size_t place) : list_(list), place_(place) {}
        // The facade's own gives a proxy, which C++20's ranges don't take for random access.
        const Item& operator[](std::ptrdiff_t offset) const { return (*list_)[place_ + offset]; }

    private:
        friend class boost::iterator_core_access;
        [[nodiscard]] const Item& dereference() const { return (*list_)[place_]; }
        [[nodiscard]] bool equal(const Iterator& other) const { return place_ == other.place_; }
        [[nodiscard]] std::ptrdiff_t distance_to(const Iterator& other) const {
            return static_cast<std::ptrdiff_t>(other.place_ - place_);
        }
        void advance(std::ptrdiff_t offset) { place_ += offset; }
        void increment() { ++place_; }
        void decrement() { --place_; }

        const NamedList* list_ = nullptr;
        std::size_t place_ = 0;
    };
    using value_type = Item;
    using const_iterator = Iterator;

    NamedList() = default;
    NamedList(const NamedList& other) : shared_(other.shared_), own_(other.own_) {
        if (shared_) shared_->frozen = true;
    }
    NamedList(NamedList&&) noexcept = default;
    NamedList& operator=(NamedList other) noexcept {
        std::swap(shared_, other.shared_);
        std::swap(own_, other.own_);
        return *this;
    }
    ~NamedList() = default;

    // The name must be new.
    void add(std::string name, Item item) {
        if (!shared_) shared_ = std::make_shared<Shared>();
        Part& part = shared_->frozen ? own_ : *shared_;
        part.places.emplace(std::move(name), static_cast<std::uint32_t>(size()));
        part.items.push_back(std::move(item));
    }

    [[nodiscard]] std::optional<std::uint32_t> find(std::string_view name) const {
        if (!shared_) return std::nullopt;
        for (const Part* part : {static_cast<const Part*>(shared_.get()), &own_}) {
            const auto found = part->places.find(name);
            if (found != part->places.end()) return found->second;
        }
        return std::nullopt;
    }

    const Item& operator[](std::size_t place) const {
        const std::vector<Item>& first = shared_->items;
        return place < first.size() ? first[place] : own_.items[place - first.size()];
    }
    [[nodiscard]] std::size_t size() const {
        return shared_ ? shared_->items.size() + own_.items.size() : 0;
    }
    [[nodiscard]] bool empty() const { return size() == 0; }
    [[nodiscard]] const Item& front() const { return (*this)[0]; }
    [[nodiscard]] const Item& back() const { return (*this)[size() - 1]; }
    [[nodiscard]] Iterator begin() const { return {this, 0}; }
    [[nodiscard]] Iterator end() const { return {this, size()}; }
    operator std::vector<Item>() const { return {begin(), end()}; }

private:
    struct NameHash : std::hash<std::string_view> {
        using is_transparent = void;
    };
    struct Part {
        std::vector<Item> items;
        std::unordered_map<std::string, std::uint32_t, NameHash, std::equal_to<>> places;
    };
    struct Shared : Part {
        std::atomic<bool> frozen = false;  // Any thread may copy a list that is const.
    };

    std::shared_ptr<Shared> shared_;
    Part own_;
};

}  // namespace headroom
