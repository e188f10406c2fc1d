import { createShape } from "./chart.js";
import { getElement } from "./poll.js";

/** @typedef {{link_count: number, dead_link_count: number, degraded_link_count: number, single_link_site_count: number, cut_point_count: number, stranded_site_count: number, depth: number}} MeshSummary */
/** @typedef {{site_id: number, dependent_site_count: number, links: {peer: string, state: string}[]}} WeakSite */
/** @typedef {{summary: MeshSummary | null, weak_site_count: number, weak_sites: WeakSite[]}} MeshStatus */

export const MAX_DRAWN_SITE_COUNT = 12;
/** In the units of a figure, which spans -80 to 80 by -60 to 60. */
const LINK_LENGTH = 40;
const LABEL_RADIUS = { x: 60, y: 50 };

/**
 * Draws the site with a ray for each of its links.
 * @param {WeakSite} site
 */
function drawSite({ site_id: siteId, dependent_site_count: dependentCount, links }) {
  const label = `Site ${siteId}: ${links.map((link) => `${link.peer} ${link.state}`).join(", ")}`;
  const drawing = createShape("svg", { viewBox: "-80 -60 160 120", role: "img", "aria-label": label });
  links.forEach(({ peer, state }, index) => {
    const angle = (2 * Math.PI * index) / links.length;
    const x = Math.sin(angle);
    const y = -Math.cos(angle);
    drawing.append(
      createShape("line", { class: state, x2: x * LINK_LENGTH, y2: y * LINK_LENGTH }),
      createShape("text", { x: x * LABEL_RADIUS.x, y: y * LABEL_RADIUS.y }, peer),
    );
  });
  drawing.append(createShape("circle", { r: 6 }));
  const caption = document.createElement("figcaption");
  caption.textContent = `Site ${siteId}${dependentCount > 0 ? `, only path of ${dependentCount}` : ""}`;
  const figure = document.createElement("figure");
  figure.append(drawing, caption);
  return figure;
}

/** @param {MeshStatus} mesh */
export function showMesh({ summary, weak_site_count: weakCount, weak_sites: sites }) {
  getElement("#mesh-summary").textContent = summary
    ? [
        `Dead links: ${summary.dead_link_count} of ${summary.link_count}`,
        `Degraded: ${summary.degraded_link_count}`,
        `Sites on their last link: ${summary.single_link_site_count}`,
        `Cut points: ${summary.cut_point_count}`,
        `Stranded sites: ${summary.stranded_site_count}`,
        `Depth: ${summary.depth}`,
        `Weak sites: ${weakCount > sites.length ? `first ${sites.length} of ${weakCount}` : weakCount}`,
      ].join(" · ")
    : "No figures yet";
  getElement("#mesh .legend").classList.toggle("unused", sites.length === 0);
  const container = getElement("#weak-sites");
  const content = JSON.stringify(sites);
  if (container.dataset.content === content) return;
  container.dataset.content = content;
  container.replaceChildren(...sites.map(drawSite));
}
